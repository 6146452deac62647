// One publishing request on its way to an answer. Any origin may be writing to the same match, so a request
// never plans ahead: step() looks at the metadata cache as it is now, and either answers or starts the one
// thing that it lacks, after which it runs again from the top. A lost race or a lost answer is then no
// special case.
//
// The metadata cache may be behind. What it holds is true until the match is deleted, so a repeat can be
// confirmed from it, but nothing may be refused on it until etcd has been heard since the request came.
//
// Names are used again. A request belongs to the first match that it finds, and to none that was created long
// after it came. The origin's own jobs are given their match.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/cluster_clock.h"
#include "model/match_freshness.h"
#include "model/refusal.h"
#include "model/types.h"
#include "origin/blobs/replicated_blob_store.h"
#include "origin/ingest/queue/match_admission.h"
#include "origin/ingest/queue/publish_result.h"
#include "origin/ingest/queue/verification_queue.h"
#include "origin/metadata/event_checkpointer.h"
#include "origin/metadata/metadata_cache.h"
#include "origin/offload.h"
#include "packages/delivery_so_far.h"

namespace touchline::origin {

class key_supplier;

/// What publishing needs from the rest of its origin.
struct origin_services {
  std::function<refusal()> check_wrapping_keys = [] { return refusal{}; };
  key_supplier* content_keys = nullptr;
  offload ad_encoder;
  std::function<packages::delivery_so_far(const model::match_info&)> delivery = [](const model::match_info&) {
    return packages::delivery_so_far{};
  };
  std::function<double()> busy_share = [] { return 0.0; };  // as in core_usage.h
};

struct publishing_context {
  util::scheduler& clock;
  const cluster::cluster_clock& time;
  const cluster::map_view& view;
  metadata_cache& feed;
  replicated_blob_store& blobs;
  const event_checkpointer& checkpoints;
  const match_admission& admission;
  offload video_worker;
  offload event_worker;
  offload verifier;
  verification_queue& verifications;  // of video, by those workers
  origin_services services;
};

/// How a request reached this origin.
struct request_source {
  millis arrived_ms = 0;  // at the machine, read or not; by the monotonic clock
  std::function<bool()> client_gone = [] { return false; };
  /// Returns the time until which a client that has gone may not look it.
  std::function<millis()> probe_client = [] { return 0; };
  std::optional<millis> began_ms;      // if it is dated by its last bytes: when its first ones came
  std::optional<std::uint64_t> after;  // the version of the match that it says it follows
};

class operation : public std::enable_shared_from_this<operation> {
 public:
  using callback = std::function<void(const publish_result&)>;
  /// Gives the requests that wait behind one, in order.
  using lane_reader = std::function<std::vector<operation*>()>;

  operation(const publishing_context& context, std::string match_name);
  operation(const publishing_context& context, const model::match_info& match);
  operation(const operation&) = delete;
  operation& operator=(const operation&) = delete;
  virtual ~operation() = default;

  /// `wake` asks for advance() to be called soon. After `timeout_ms` the answer is 503.
  void begin(request_source source, millis timeout_ms, std::function<void()> wake, lane_reader behind,
             callback done);
  /// Does nothing while it waits for something that it started.
  void advance();
  /// For one that waits behind others.
  void look_ahead();
  [[nodiscard]] millis age_ms() const { return context_.clock.now_ms() - source_.arrived_ms; }
  [[nodiscard]] bool answered() const { return !done_; }
  [[nodiscard]] bool stands_aside() const { return aside_.pending(); }
  [[nodiscard]] const std::string& match_name() const { return match_name_; }

 protected:
  /// To return without doing any of the things below is to wait for the metadata cache to gain something.
  virtual void step(const match_metadata& match) = 0;
  /// May start slow work that step() will need, and that depends on no earlier request. It is called once.
  virtual void prepare(const match_metadata& /*match*/) {}
  virtual void step_without_match();
  /// The match that the request belongs to has been deleted.
  virtual void step_after_deletion();
  /// If the metadata cache is not that fresh, etcd is read before the first step.
  [[nodiscard]] virtual freshness needs() const { return freshness::current; }

  /// The requests behind this one that would step on this match at once, up to the first that would wait.
  std::vector<operation*> ready_behind(const match_metadata& match);

  void answer(const publish_result& result);
  /// Lets the requests behind it go first, and runs step() again in a moment.
  void step_aside();
  /// Answers if the metadata cache is known to be fresh, and otherwise makes it so.
  void answer_if_fresh(const publish_result& result);
  void commit(match_id id, transaction work, publish_result if_held, std::function<void()> on_held = {});
  /// For a step that finds its own signature: the last commit() held, though etcd's answer did not say so.
  void answer_as_held(const publish_result& result);
  /// For a write that only clears the way: step() runs again whether or not it held.
  void commit_and_go_on(match_id id, transaction work, std::function<void()> on_held);
  /// For a write that does not say what it follows. Its sender gives up on this origin after a while, and may
  /// then have written something newer elsewhere. So it is refused if its client has gone, or if its subject
  /// may have been edited after then.
  /// True if it was refused, or must wait to learn whether its client is there.
  bool refuse_if_late(const match_metadata& match, const std::string& subject);
  /// Every such write must store this, even one that changes nothing else, or an older one could still win.
  void sign_edit(video_head& head, const std::string& subject) const;
  [[nodiscard]] bool has_signed(const video_head& head, const std::string& subject) const;
  /// True if this write may go on, as write_order.h says. `if_unchanged` is given if it would change nothing,
  /// and is its answer if it has been overtaken.
  bool follows_writes(const video_head& head, const std::vector<std::string>& subjects,
                      const std::optional<publish_result>& if_unchanged);
  /// The same, and then `head` has its version.
  bool take_order(video_head& head, const std::vector<std::string>& subjects,
                  const std::optional<publish_result>& if_unchanged);
  /// The same for a creation, which would undo the deletion of the last match of its name.
  bool follows_deletion(const video_head& tombstone);
  /// The same for a new segment or event, whose number does not say which match of this name it is for. One
  /// whose date shows that it was not sent before `earliest_ms` may be too new for any earlier match.
  bool follows_namesake(const video_head& head, millis earliest_ms);
  /// True if every node has the keys. Otherwise it refuses the request, or waits for nodes to report.
  bool may_protect();
  /// True if the bytes are already safe. Otherwise it starts to make them so.
  bool secure(const blob& item);
  /// The same for several, in one round trip.
  bool secure_all(std::span<const blob> items);
  /// The page, or null if it is being read.
  const std::string* fingerprint_page(record kind, match_id id, std::uint64_t page);

  /// Wraps the callback of something that step() starts. It is dropped if the request has been answered.
  /// The next step waits for all that were started.
  template <class Handler>
  auto then(Handler handler) {
    ++awaited_;
    return [weak = weak_from_this(), handler = std::move(handler)](auto&& result) {
      if (const auto self = weak.lock(); self && !self->answered()) {
        --self->awaited_;
        self->guarded([&] { handler(std::forward<decltype(result)>(result)); });
        self->wake_();
      }
    };
  }

  [[nodiscard]] const publishing_context& context() const { return context_; }
  /// No step runs until it is known.
  [[nodiscard]] millis cluster_time_ms() const { return context_.time.now_ms().value_or(0); }
  /// Marks this request's writes.
  [[nodiscard]] std::uint64_t signature() const { return signature_; }
  /// The events that were stored when this request's first write lost. It needs to cover no later ones.
  [[nodiscard]] std::optional<std::uint64_t> events_at_conflict() const { return events_at_conflict_; }

 private:
  void take_step();
  [[nodiscard]] bool needs_refresh(const match_metadata& match) const;
  /// An exception fails this request, and not the process.
  void guarded(const std::function<void()>& work);
  /// What this origin first saw then may have been written after the sender gave up on this request.
  [[nodiscard]] bool may_be_newer(millis seen_ms) const;
  [[nodiscard]] bool predates(const match_metadata& match) const;
  [[nodiscard]] millis began_ms() const { return source_.began_ms.value_or(source_.arrived_ms); }
  void refuse_as_late();
  /// `written` is the version of what it would replace, or 0.
  bool follows(std::uint64_t written, std::uint64_t version,
               const std::optional<publish_result>& if_unchanged);
  void refresh();
  void note(const outcome& result);

  const publishing_context& context_;
  std::string match_name_;
  std::optional<match_id> match_id_;
  std::uint64_t signature_;
  request_source source_;
  std::optional<millis> client_known_ms_;
  std::function<void()> wake_;
  lane_reader behind_;
  callback done_;
  std::function<void()> on_held_;  // of the last commit()
  int awaited_ = 0;
  bool fresh_ = false;
  std::optional<std::uint64_t> events_at_conflict_;
  std::map<std::string, bool> is_secure_;  // by the hash of all that secure() has been given
  std::map<std::string, std::string> pages_;
  std::string timeout_cause_ = "this origin is waiting for earlier requests, or catching up";
  util::timer pause_;
  util::timer aside_;
  util::timer deadline_;
};

}  // namespace touchline::origin
