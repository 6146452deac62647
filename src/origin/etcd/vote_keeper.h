// Gives and takes votes in etcd until they are as the map says. Every origin does so, and again at each
// start. Members add themselves (etcd_enrolment.h), and a call names a member by an id that is never used
// again.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "http/http_client.h"
#include "origin/etcd/etcd_wire.h"
#include "origin/etcd/member_list.h"

namespace touchline::origin {

/// etcd changes one vote at a time. The promotion goes first, so that any one machine may fail in between.
struct vote_changes {
  std::optional<listed_member> promoted;
  std::optional<listed_member> removed;
  bool settled = false;  // no change is due, nor can one become so under this map
};

vote_changes next_changes(const wanted_members& wanted, const std::vector<listed_member>& listed);

class vote_keeper {
 public:
  /// `on_gone` runs when leaving() has become shorter.
  vote_keeper(io::loop& loop, http::http_client_options client, std::function<void()> on_gone);

  void follow(wanted_members wanted);
  /// The members of removed origins that etcd may still count as voters.
  [[nodiscard]] const member_list& leaving() const { return wanted_.removed; }

 private:
  void list();
  void on_list(const std::string& url, const std::vector<listed_member>& listed);
  void ask_status(const member_list& among, const listed_member& member,
                  const std::function<void(const http::client_response&)>& done);
  void change(const std::string& url, std::string_view verb, const listed_member& member);

  std::function<void()> on_gone_;
  wanted_members wanted_;
  std::set<std::string> gone_;  // by name
  std::size_t turn_ = 0;        // the voters are asked in turn
  http::http_client http_;
  util::timer next_try_;
};

}  // namespace touchline::origin
