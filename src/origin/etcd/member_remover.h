// Takes the members of removed origins out of etcd. Every origin does so, and again at each start. An origin
// is removed for good, so no order of these calls can hit a member that is wanted.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "http/http_client.h"
#include "origin/etcd/member_list.h"
#include "util/json.h"

namespace touchline::origin {

class member_remover {
 public:
  /// `on_gone` runs when leaving() has become shorter.
  member_remover(io::loop& loop, http::http_client_options client, std::function<void()> on_gone);

  /// The `voters` are asked in turn.
  void remove(const member_list& removed, member_list voters);
  /// Those that etcd may still count as voters.
  [[nodiscard]] const member_list& leaving() const { return leaving_; }

 private:
  void list();
  void on_list(const std::string& url, const util::json& members);

  std::function<void()> on_gone_;
  member_list voters_;
  std::size_t turn_ = 0;
  member_list leaving_;
  std::set<std::string> known_;  // the names of all that have been in `leaving_`
  http::http_client http_;
  util::timer next_try_;
};

}  // namespace touchline::origin
