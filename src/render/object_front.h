// A viewer loop's end of the render cache. It holds that loop's waiters and the finished objects that they
// have asked for, and asks the machine's one cache (render_cache.h) for each object once.
//
// Invariants:
// - Once it has a source, each of that source's waiters is answered by the object's deadline: with the
//   object, else with the plain segment. That takes nothing but this loop, so it holds if control freezes.
// - Nothing is delivered before this loop's feed has its seal.
// - It keeps a source until the cache evicts it, so one limit bounds the memory of both.
// - Every buffer that it delivers has a count of references that only this loop writes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "render/creative_store.h"
#include "render/deadline.h"
#include "render/front_messages.h"
#include "util/mailbox.h"

namespace touchline::render {

class render_cache;

/// The caller's name for one held request.
using waiter = std::uint64_t;
using waiter_list = absl::InlinedVector<waiter, 2>;

struct delivery {
  waiter_list waiters;
  std::optional<combination> variant;  // nothing for the plain segment
  buffer_chain body;                   // empty if not even the source could be had
  bool redraws = false;                // as its source_key says
  bool slate = false;                  // likewise
  ad_window ads;                       // likewise
  bool boxes_only = false;             // it is a composite with no video
};

class delivery_sink {
 public:
  virtual ~delivery_sink() = default;
  [[nodiscard]] virtual bool waiting(waiter who) const = 0;
  /// Must not call the front before it returns.
  virtual void deliver(const object_key& key, delivery ready) = 0;
  /// How long before their deadline composites must be given up, for everyone who waits to be answered in
  /// time. `slowdown` is that of this machine's compositing.
  virtual millis plain_lead_ms(double slowdown) = 0;
  /// It would send plain even in place of a composite that is ready, so none is worth a wait.
  [[nodiscard]] virtual bool plain_only() const { return false; }
  /// While it is, old segments are not rendered.
  [[nodiscard]] virtual bool overloaded() const = 0;
};

struct front_context {
  util::scheduler& clock;
  util::mailbox& inbox;
  const feed::follower& feed;  // it may be behind the cache's, and never ahead
  util::address<render_cache> cache;
  front_id loop = 0;
};

class object_front {
 public:
  object_front(const front_context& context, delivery_sink& viewers);

  /// True if nobody here had asked for this object, so that the waiter is the cause of work.
  /// For a waiter who is `over_quota` it is rendered only when there is time to spare.
  bool get(const object_key& key, waiter who, bool over_quota, millis requested_ms);
  /// False if the source is not here yet. It is delivered then.
  bool get_plain(const object_key& key, waiter who);
  /// The same for a reader that is no viewer. The source must have arrived. The body is empty if it cannot be
  /// had, and `done` may run before this returns.
  void read_plain(const source_key& key, std::function<void(const buffer_chain&)> done);
  /// Of a slate that has just come empty: its format can have none, so another machine would fail too.
  [[nodiscard]] bool has_no_slate(const source_key& key) const;
  /// Gives this loop's waiters the plain segment now, and cancels the work that only they wanted.
  void give_up(const object_key& key);
  void match_changed(const feed::match& match);

  [[nodiscard]] const creative_stock& creatives() const { return *creatives_; }
  /// Objects that viewers were waiting for when their source arrived are still to come.
  [[nodiscard]] bool in_burst() const { return burst_objects_ > 0; }

  /// For the cache.
  void apply(front_news news);
  void apply(std::shared_ptr<const creative_stock> creatives) { creatives_ = std::move(creatives); }

 private:
  struct entry {
    buffer_chain body;  // whole, once it has come
    deadline due;       // unset until its source has arrived
    waiter_list waiters;
    std::uint32_t viewers = 0;          // the waiters who are within their quota
    std::optional<std::uint32_t> told;  // that count, as the cache has it
    millis requested_ms = 0;            // by the first of them
    millis waited_from_ms = 0;          // on the clock that leaves out stalls
    bool to_tell = false;
    bool in_burst = false;  // viewers were waiting for it when its source arrived
    bool given_up = false;  // later viewers get plain at once
  };

  struct held_source {
    bool asked = false;
    bool arrived = false;  // in this loop's feed
    bool open = false;     // somebody may be waiting for one of its objects
    bool spliced = false;
    bool has_no_slate = false;
    std::shared_ptr<const prepared_source> prepared;
    buffer_chain plain;
    boost::unordered_flat_map<combination, entry, unseeded_hash> objects;
    std::map<combination, waiter_list> plain_waiters;                     // until it is prepared
    std::vector<std::function<void(const buffer_chain&)>> plain_readers;  // likewise
    absl::flat_hash_map<const std::string*, shared_bytes> own_references;
  };

  held_source& open_source(const source_key& key);
  void source_arrived(const source_key& key, held_source& from, const feed::match& match);
  void add_waiter(const object_key& key, held_source& from, entry& wanted, waiter who, bool over_quota);
  void tell_soon();
  void tell_cache();

  [[nodiscard]] bool has_seals_of(const front_news& news) const;
  void apply_waiting_news();
  void on_evicted(const source_key& key);
  void on_source(const front_news::source& news);
  void on_object(front_news::object news);

  /// Renders the object on the spot. False unless its source only joins buffers.
  bool join(const object_key& key, held_source& from, const waiter_list& waiters);
  void settle(const object_key& key, held_source& from, entry& wanted);
  waiter_list take_waiters(entry& wanted);
  void deliver_plain(const object_key& key, held_source& from, waiter_list waiters);
  static const buffer_chain& plain_of(held_source& from);
  static buffer_chain own(held_source& from, buffer_chain body, shared_bytes tail);
  void review_soon();
  void review();

  util::scheduler& clock_;
  const feed::follower& feed_;
  util::address<render_cache> cache_;
  front_id id_;
  delivery_sink& viewers_;

  std::map<source_key, held_source> sources_;
  std::map<source_key, std::vector<combination>> to_tell_;
  std::deque<front_news> news_;  // the first names a seal that has yet to come here
  std::shared_ptr<const creative_stock> creatives_ = std::make_shared<creative_stock>();
  double slowdown_ = 1;
  bool told_overloaded_ = false;
  std::uint32_t burst_objects_ = 0;
  util::timer tell_timer_{clock_};
  util::timer review_timer_{clock_};
  util::addressee<object_front> self_;
};

}  // namespace touchline::render
