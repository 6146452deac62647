#include "sessions/client/preference_change.h"

#include <memory>
#include <utility>

#include "sessions/client/batches.h"
#include "sessions/edge_metrics.h"

namespace touchline::sessions {
namespace {

/// The project's players give up on an attempt after this long, and make the next.
constexpr millis numbered_attempt_deadline_ms = 1500;
/// Changes that collide skip a random number of versions, so that one of them wins the next round.
constexpr std::uint64_t max_version_step = 16;

class preference_change : public std::enable_shared_from_this<preference_change> {
 public:
  preference_change(const change_context& context, session_claims session, change_request request,
                    preferences_callback done)
      : context_(context),
        session_(std::move(session)),
        request_(std::move(request)),
        request_id_(context.random() | 1U),
        done_(std::move(done)) {}

  void start(std::uint64_t known_version) {
    if (request_.reserved_version) {
      version_ = *request_.reserved_version;
      write_choice();
    } else {
      reserve(known_version + 1);
    }
  }

 private:
  void reserve(std::uint64_t version) {
    version_ = version;
    granted_in_time_ = false;
    session_control reservation{.reserved_version = version, .attempts = {unnumbered_attempt(version)}};
    if (request_.attempt) {
      reservation.attempts = {{request_.attempt->sender, request_.attempt->number, request_id_, version}};
    }
    wire::batch batch =
        batch_of(session_.match, session_.session, {.control = control_ref(std::move(reservation))});
    batch.set_query(wire::reservation);
    batch.set_flush(wire::flush_now);
    const auto self = shared_from_this();
    context_.quorum.call(
        session_.session.shard, std::move(batch),
        {.on_answer = [self](const wire::answer& answer) { self->note_senders(answer); },
         .on_read = [self](bool granted) { self->granted_in_time_ = granted && self->still_wanted(); },
         .on_stored = [self](bool stored) { self->on_reserved(stored); },
         .on_conflict = [self](const wire::conflict& conflict) { self->on_conflict(conflict); },
         .can_wait = request_.attempt.has_value()});
  }

  /// The majority that grants this reservation meets that of each earlier one.
  void note_senders(const wire::answer& answer) {
    if (record_reader reader(answer.records()); reader.next()) {
      several_senders_ |= reader.value().control->attempts.size() > 1;
    }
  }

  /// A number orders it only among its own sender's changes.
  [[nodiscard]] bool may_undo_a_later_change() const {
    return request_.may_be_old && (request_.attempt ? several_senders_ : version_ > 1);
  }

  [[nodiscard]] bool still_wanted() const {
    const millis deadline_ms = request_.attempt ? numbered_attempt_deadline_ms : unnumbered_write_deadline_ms;
    return context_.clock.now_ms() - request_.arrived_ms <= deadline_ms && !request_.client_gone();
  }

  void on_conflict(const wire::conflict& conflict) {
    if (conflict.session_ended()) {
      done_({outcome::session_ended});
    } else if (conflict.superseded()) {
      metrics().superseded_changes.Increment();
      done_({outcome::superseded});
    } else if (!still_wanted()) {
      drop_as_late();
    } else {
      reserve(conflict.highest_version() + 1 + context_.random() % max_version_step);
    }
  }

  void on_reserved(bool stored) {
    if (!stored) {
      done_({outcome::no_quorum});
    } else if (!granted_in_time_) {
      drop_as_late();
    } else if (may_undo_a_later_change()) {
      done_({outcome::reserved, {version_, request_.choice}});
    } else {
      write_once_client_is_known();
    }
  }

  /// The version is reserved, so waiting cannot put this change after a later one.
  void write_once_client_is_known() {
    const millis wait_ms = request_.client_known_ms - context_.clock.now_ms();
    if (wait_ms > 0) {
      context_.clock.after(wait_ms, [self = shared_from_this()] { self->write_once_client_is_known(); });
    } else if (request_.client_gone()) {
      drop_as_late();
    } else {
      write_choice();
    }
  }

  void drop_as_late() const {
    metrics().late_changes.Increment();
    done_({outcome::too_late});
  }

  void write_choice() {
    const preferences chosen{version_, request_.choice};
    wire::batch batch = batch_of(session_.match, session_.session, {.chosen = chosen});
    batch.set_flush(wire::flush_now);
    context_.quorum.call(session_.session.shard, std::move(batch),
                         {.on_stored =
                              [chosen, done = std::move(done_)](bool written) {
                                done({written ? outcome::confirmed : outcome::no_quorum, chosen});
                              },
                          .can_wait = true});
  }

  change_context context_;
  session_claims session_;
  change_request request_;
  std::uint64_t request_id_;  // never 0
  preferences_callback done_;
  std::uint64_t version_ = 0;
  bool granted_in_time_ = false;
  bool several_senders_ = false;
};

}  // namespace

void change_preferences(const change_context& context, const session_claims& session, change_request request,
                        std::uint64_t known_version, preferences_callback done) {
  std::make_shared<preference_change>(context, session, std::move(request), std::move(done))
      ->start(known_version);
}

}  // namespace touchline::sessions
