// The sessions that this loop serves, and the rounds that renew their leases and write their impressions.
//
// A session's preferences may be used for 3 s from the *sending* of a round that a read quorum answered. Any
// change confirmed before that meets the quorum, so the 4 s promise needs no clocks in step, and a machine
// that was frozen or cut off knows by itself that it is stale.
//
// Acknowledgements are written only under a lease too. Without one the session may have ended long ago, and a
// replica that had missed the end would take them. One that is beyond the lease's horizon, or that has not
// been announced, waits for its round's read, and then has a round of its own (model/receipt_horizon.h).
//
// In a match that counts deliveries, only a round that carries this machine's delivery mark gives a lease. So
// a read quorum has the mark before any overlay is sent, however soon the machine is cut off and lost. The
// first such round also waits a moment for its flush, in case the power fails. When a
// group's viewers stop fetching it gives up the mark, and their leases with it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <vector>

#include "model/types.h"
#include "sessions/client/control_link.h"
#include "sessions/client/delivery_writer.h"
#include "sessions/client/round_schedule.h"
#include "sessions/model/idle_time.h"
#include "sessions/model/record.h"

namespace touchline::sessions {

/// The methods are those of `session_store`.
class lease_table {
 public:
  lease_table(const loop_context& loop, control_link& control, delivery_writer& deliveries);

  lease_id attach(const session_claims& session, bool just_joined);
  void detach(lease_id lease);
  void describe(lease_id lease, const viewer_profile& viewer) {
    slots_[lease].untold = viewer;
    slots_[lease].described = !viewer.empty();
  }
  void note_fetch(lease_id lease);
  void note_draw(lease_id lease, segment_number number, std::uint32_t copies);
  void on_sharing(std::function<void(lease_id, sharing)> handler) { on_sharing_ = std::move(handler); }
  void note_waiting(lease_id lease);
  void ask_if_hung_up(std::function<bool(lease_id)> hung_up) { hung_up_ = std::move(hung_up); }
  /// Nothing unless the session has asked this machine for a segment, and still holds a lease here.
  [[nodiscard]] std::optional<last_fetch> last_fetch_of(match_id match, shard_id shard,
                                                        const session_key& key) const;
  [[nodiscard]] std::optional<preferences> leased(lease_id lease, millis now_ms) const {
    const slot& held = slots_[lease];
    return now_ms < held.valid_until_ms ? std::optional(held.known) : std::nullopt;
  }
  [[nodiscard]] millis lease_ends_ms(lease_id lease) const { return slots_[lease].valid_until_ms; }
  [[nodiscard]] preferences last_known(lease_id lease) const { return slots_[lease].known; }
  [[nodiscard]] std::uint32_t balloted_serial(lease_id lease) const { return slots_[lease].balloted_serial; }
  [[nodiscard]] bool ended(lease_id lease) const { return slots_[lease].ended; }
  [[nodiscard]] bool preferences_lost(lease_id lease) const { return slots_[lease].preferences_lost; }
  [[nodiscard]] bool replicas_silent(lease_id lease) const {
    return control_.silent(slots_[lease].in->shard);
  }
  void refresh(lease_id lease, std::function<void(bool)> done);
  void on_change(std::function<void(lease_id)> handler) { on_change_ = std::move(handler); }
  void acknowledge(lease_id lease, impression seen);
  void take_confirmed(lease_id lease, std::vector<segment_number>& out);

  /// Takes a confirmed change, if the session is served here.
  void adopt(const session_claims& session, const preferences& chosen);
  /// Queues the runs for a round that leaves within posted_wait_ms(), or with the next wave. False if the
  /// session has no lease here. Otherwise `done` may be told later whether all are confirmed.
  bool post(match_id match, shard_id shard, const session_key& key, const run_list& runs,
            const viewer_profile& viewer, std::function<void(bool)> done);
  /// The more viewers there are, the likelier it is that others will share the round.
  [[nodiscard]] millis posted_wait_ms() const;

  // For the control loop, which has all loops send these together.
  void send_rounds(const due_rounds& due);
  void send_early_rounds();

 private:
  /// Outlives its lease harmlessly: a slot's generation changes when it is freed.
  struct lease_ref {
    lease_id lease = 0;
    std::uint32_t generation = 0;
    bool operator==(const lease_ref&) const = default;
  };
  struct queued_acks {
    session_key key;
    lease_ref of;
    run_list runs;
    bool needs_read = false;
  };
  struct draw {
    segment_number number = 0;
    std::uint32_t copies = 0;
  };
  using draw_list = absl::InlinedVector<draw, 2>;
  /// Of a lease that was given up before its next round. To leave is no way to go uncounted.
  struct parting_draws {
    session_key key;
    lease_ref of;
    draw_list draws;
    viewer_profile untold;
  };
  /// Who waits for those that were posted, by their place among the acknowledgements.
  using posted_acks = std::map<std::size_t, std::function<void(bool)>>;
  /// The sessions that share their replicas and their match, and so a batch.
  struct group {
    shard_id shard = 0;
    match_id match = 0;
    round_schedule* schedule = nullptr;  // the match's, which lasts while the group has members
    std::vector<lease_id> members;
    std::vector<queued_acks> acks;
    posted_acks posted;
    std::vector<lease_ref> urgent;
    std::vector<parting_draws> parted;
    millis renewed_ms = 0;                      // the sending of the last full round that succeeded
    millis renewal_sent_ms = 0;                 // of the last, whether or not it did
    millis first_ack_ms = 0;                    // when the oldest of `acks` was queued
    std::optional<segment_number> highest_ack;  // that has ever been queued
    bool counts_deliveries = false;
    bool holds_mark = false;
    bool quorum_has_mark = false;
    millis wanted_ms = 0;  // when one of its leases last was

    [[nodiscard]] bool lacks_mark() const { return counts_deliveries && !holds_mark; }
  };
  struct match_groups {
    round_schedule schedule;
    std::map<shard_id, std::shared_ptr<group>> groups;
  };
  struct slot {
    session_key key;
    // A response needs these three, and leased() brings all of them into the processor's cache.
    preferences known;
    absl::InlinedVector<segment_number, 4> confirmed;
    millis valid_until_ms = 0;
    draw_list draws;  // since its last round
    std::optional<millis> fetched_ms;
    millis asked_until_ms = 0;  // what `valid_until_ms` will be once the rounds on their way are answered
    std::shared_ptr<group> in;
    std::uint32_t place = 0;  // among the group's members
    std::uint32_t generation = 0;
    std::uint32_t ack_place = 0;  // among the group's acks, if the entry there is its own
    segment_number horizon = 0;   // the highest that a round which renewed it has told the replicas
    segment_ranges announced;     // likewise, all of them
    std::uint32_t balloted_serial = 0;
    millis shared_until_ms = 0;  // as a replica has said
    bool urgent = false;         // it is among its group's
    bool ended = false;
    bool preferences_lost = false;
    bool described = false;
    viewer_profile untold;  // until a read quorum has answered a round that carried it
  };
  /// One batch on its way. The records that carry acknowledgements come first.
  struct round {
    shard_id shard = 0;
    match_id match = 0;
    segment_number horizon = 0;
    millis sent_ms = 0;
    wire::pace pace = wire::routine;
    bool can_wait = false;
    std::string records;
    std::string idle;
    wire::draw_report drawn;
    std::vector<lease_ref> leases;
    std::vector<lease_ref> described;  // those whose records carry a profile
    std::vector<run_list> acks;        // less those that a replica has refused
    posted_acks posted;
    std::map<std::size_t, queued_acks> deferred;  // those that need its read, by their record's index
    posted_acks deferred_posted;
    std::vector<std::pair<lease_ref, segment_ranges>> announced;
    std::uint64_t emptied_mark = 0;  // the highest in any answer
    std::optional<delivery_mark> mark;
    bool mark_is_new = false;
    std::uint32_t viewers = 0;  // of the group, which the mark tells
  };
  struct waiter {
    lease_ref of;
    millis until_ms = 0;
    std::function<void(bool)> done;
  };

  static std::optional<millis> time_since(std::optional<millis> then_ms, millis now_ms) {
    return then_ms ? std::optional(now_ms - *then_ms) : std::nullopt;
  }

  // lease_table.cpp: slots, their delivery marks, and those who wait for a lease.
  slot* resolve(lease_ref ref);
  [[nodiscard]] std::vector<lease_id> leases_of(match_id match, shard_id shard, const session_key& key) const;
  /// Takes the mark if its group needs that, and asks for the lease unless that has been done.
  void want(lease_id lease);
  void release_idle_mark(group& of, millis now_ms);
  [[nodiscard]] std::optional<delivery_mark> mark_of(const group& of) const;
  void wake_waiters();

  // lease_table_receipts.cpp
  void queue_ack(lease_id lease, impression seen);
  void queue_unleased_acks(lease_id lease);
  [[nodiscard]] static bool needs_read(const slot& held, std::span<const run> runs);
  /// What the round must announce, so that these acknowledgements and the next few may be sent.
  session_control announce(round& batch, const queued_acks& queued);
  round take_acks(group& from, millis now_ms);
  void send_deferred(round& read);
  void confirm(const round& batch);
  static void confirm_run(slot& held, const run& stored);

  // lease_table_rounds.cpp
  void tick();
  void await_wave();
  void send_wave();
  void send_due_round(const std::shared_ptr<group>& of, round_schedule::round_kind due, millis now_ms);
  void renew_soon(lease_id lease);
  void renew_urgent(group& of);
  void renew_all(const std::shared_ptr<group>& due, millis now_ms);
  void ask_for_ends(const group& lapsed, millis now_ms);
  [[nodiscard]] round begin_round(const group& from, millis now_ms) const;
  void add_record(round& batch, lease_ref ref, const session_key& key, std::span<const run> runs = {},
                  session_control told = {});
  /// Moves them to the newest record.
  static void add_draws(round& batch, draw_list& draws);
  void send(round batch, std::function<void()> on_renewed = nullptr);
  /// Puts off `on_read` until the flush, unless that is slow.
  void await_flush(call_handlers& handlers);
  void learn(round& batch, const wire::answer& answer);
  void learn_ballots(const round& batch, const wire::answer& answer);
  void learn_sharing(const round& batch, const wire::answer& answer);
  void extend(const round& batch);

  util::scheduler& clock_;
  std::uint32_t loops_;
  control_link& control_;
  delivery_writer& deliveries_;
  std::function<bool(match_id)> counts_deliveries_;
  std::function<millis(match_id)> segment_ms_;
  std::vector<slot> slots_;
  std::vector<lease_id> free_;
  absl::flat_hash_map<lease_id, run_list> unleased_acks_;
  /// Kept until the shard answers again, or each new request of such a session would get plain video.
  std::map<shard_id, absl::flat_hash_set<session_key>> relayed_ends_;
  std::map<match_id, match_groups> matches_;
  std::vector<std::shared_ptr<group>> urgent_;  // those that have urgent members
  std::vector<waiter> waiters_;
  std::function<void(lease_id)> on_change_ = [](lease_id) {};
  std::function<void(lease_id, sharing)> on_sharing_ = [](lease_id, sharing) {};
  std::function<bool(lease_id)> hung_up_ = [](lease_id) { return false; };
  util::timer tick_timer_;
  util::timer wave_timer_;
  util::timer wake_timer_;
};

}  // namespace touchline::sessions
