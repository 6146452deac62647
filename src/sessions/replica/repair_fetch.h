// Merges into this replica whatever a shard's members hold and it lacks. Repair rounds, recovery and
// handovers are all built on it.
//
// Once a member's last page is in, this replica holds all that the member held when the fetch began. Members
// are asked together for small pages, and one at a time for large ones: they hold much the same records, so
// after the first the others have little left to send.
#pragma once

#include <functional>
#include <map>

#include "sessions/replica/replica_context.h"

namespace touchline::sessions {

class repair_fetch {
 public:
  struct options {
    bool even_if_recovering = false;
    bool reporting = false;
    wire::pace pace = wire::at_once;  // of first pages. The rest follow at once.
  };
  /// Runs after the page has been merged. It must not destroy the fetch.
  using page_handler = std::function<void(node_id from, const wire::reply&)>;

  repair_fetch(const replica_context& context, shard_id shard, const cluster::shard_entry& entry,
               options chosen, page_handler on_page);

  /// The members whose last page is in, and those of them that had recovered throughout. The
  /// others are asked again from time to time, since they may have recovered by then.
  [[nodiscard]] const node_set& finished() const { return finished_; }
  [[nodiscard]] const node_set& counted() const { return counted_; }
  /// Those finished members that had not lost their disks, or had recovered since.
  [[nodiscard]] const node_set& intact() const { return intact_; }
  /// No page has differed from the partitions as they were when it began.
  [[nodiscard]] bool all_as_at_start() const { return descriptions_ == 1 && !differed_; }

 private:
  struct source {
    std::uint64_t position = 0;
    millis request_at_ms = 0;
    bool has_more = false;
    bool counts = true;
    bool intact = true;
    millis sent_ms = 0;       // the newest copy of the open request
    bool wants_list = false;  // a brief comparison did not do
  };

  void send_due_requests();
  [[nodiscard]] bool may_send(node_id member, const source& state);
  void describe_partitions();
  void take(node_id from, const wire::reply& reply);

  replica_context context_;
  page_handler on_page_;
  rpc_channel::address reply_to_;
  wire::request request_;
  std::map<node_id, source> unfinished_;
  std::map<node_id, rpc::peer_call> unanswered_;
  std::optional<node_id> sending_large_;
  node_set finished_;
  node_set counted_;
  node_set intact_;
  std::size_t descriptions_ = 0;
  bool differed_ = false;
  util::timer timer_;
};

}  // namespace touchline::sessions
