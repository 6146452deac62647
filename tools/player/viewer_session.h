// A joined viewer's standing with the network: where it may ask, which receipts are still unconfirmed, and
// the writes that it repeats until some node confirms them.
// Invariant: a receipt that has been sent once is kept until it is confirmed.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "model/types.h"
#include "player/retry_budget.h"
#include "player/routes.h"
#include "player/viewer_group.h"
#include "player/viewer_observer.h"
#include "util/json.h"

namespace touchline::player {

/// The body of a join or of a preference change.
util::json choice_body(const choice_names& names);

/// What spends from a viewer's budget.
enum class budget_for : std::uint8_t {
  nothing,
  writes,  // its video is fetched by a stock player, or no longer at all
  all,
};

class viewer_session {
 public:
  viewer_session(viewer_group& group, viewer_observer& observer)
      : group_(group), observer_(observer), budget_(group) {}

  /// The session's URLs, in the order to try, and their sites if known. False if there is no URL, or a bad
  /// one.
  bool open(const std::vector<std::string>& urls, const std::vector<std::string>& sites = {});
  void set_path(std::string path) { path_ = std::move(path); }
  [[nodiscard]] const std::string& path() const { return path_; }
  /// The node that the viewer is at.
  [[nodiscard]] const std::string& origin() const { return routes_.current(); }
  routes& urls() { return routes_; }
  /// The `Host` of requests for media, if they are made under a shared URL.
  [[nodiscard]] const std::string& shared_host() const { return shared_host_; }
  void set_shared_host(std::string_view host) { shared_host_ = host; }
  /// Numbers each attempt at a preference change, so that one that was held up cannot replace a later one.
  void number_attempts();
  void keep_budget(budget_for what) { budgeted_ = what; }
  [[nodiscard]] budget_for budgeted() const { return budgeted_; }
  retry_budget& budget() { return budget_; }

  void keep_receipt(segment_number number, std::string_view text, std::string_view sponsor);
  /// Appends `&ack=R1,R2`, if there is anything to acknowledge.
  void append_acks(std::string& target);
  /// Takes the value of Touchline-Acked.
  void confirm(std::string_view numbers);
  /// Posts the unconfirmed receipts, again and elsewhere if need be, until none is left.
  void post_acks();
  /// Posts an unconfirmed receipt once more, to another site.
  void repeat_ack(segment_number number);
  void forget_unsent();
  [[nodiscard]] std::size_t unconfirmed() const { return receipts_.size(); }

  /// `done` gets the confirmed version.
  using changed = std::function<void(std::uint64_t version)>;
  void change_preferences(const choice_names& names, bool through_another_site, changed done);

 private:
  struct receipt {
    segment_number number = 0;
    bool sent = false;
    std::string text;
    std::string sponsor;
  };
  struct write {
    std::string_view verb;
    std::string route;
    util::json body;
    /// Says whether the body of a 200 was understood.
    std::function<bool(std::string_view body)> accept;
    std::string origin;
    std::string viewer_at;  // the viewer's machine when it was last sent
    unsigned failures = 0;
  };

  std::vector<std::string_view> receipts_to_send();
  void confirm(segment_number number);
  bool confirm_posted(std::string_view body);
  void repeat_within_budget(write request);
  void persist(const write& request);
  void send(write request);
  const std::string& another_site();

  viewer_group& group_;
  viewer_observer& observer_;
  retry_budget budget_;
  routes routes_;
  std::string path_;
  std::string shared_host_;
  std::vector<receipt> receipts_;
  std::uint64_t sender_ = 0;  // 0 if attempts are not numbered
  std::uint32_t attempts_ = 0;
  segment_number acknowledged_end_ = 0;
  budget_for budgeted_ = budget_for::nothing;
  bool posting_ = false;
};

}  // namespace touchline::player
