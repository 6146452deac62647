// Responses that are ready, written in short slices so that heartbeats and composites keep moving in a burst.
// Whatever runs short, the queue forms here, where it can be put in order: not in sockets, nor in the
// network. Viewers ask again as soon as they are answered, and those requests are left unread while there is
// writing to do.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <span>

#include "edge/load/load_controller.h"
#include "render/object_front.h"
#include "util/wait_list.h"

namespace touchline::edge {

class delivery_queue {
 public:
  /// In the order in which they are written.
  enum class lane : std::uint8_t {
    resident,  // a seated viewer's, in its turn, while it can be on time
    expired,   // `wait` has run out. A 204 costs the loop as much as a segment, and the link far less.
    behind,    // any other gets what is spare, and shares that with new connections
  };
  struct item {
    util::wait_id request = 0;
    combination requested;                          // what it was waiting for
    std::shared_ptr<const render::delivery> ready;  // null in the lane `expired`
  };

  /// The order of the lane `behind`, lowest first.
  struct spare_order {
    enum class standing : std::uint8_t { in_turn, seated, unseated, unpromised };

    standing viewer = standing::seated;
    millis then_ms = 0;

    auto operator<=>(const spare_order&) const = default;
  };

  static constexpr std::size_t preload_count = 32;

  class writer {
   public:
    virtual ~writer() = default;
    /// These requests are next.
    virtual void preload(std::span<const util::wait_id> requests) = 0;
    /// Nothing if the request has been answered.
    virtual std::optional<lane> lane_of(util::wait_id request) = 0;
    /// Of requests that are otherwise alike, the lowest goes first. Nothing if it has no seat, or needs none.
    [[nodiscard]] virtual std::optional<millis> seat_of(util::wait_id request) = 0;
    /// The order of the lane `resident`, lowest first. It is the same for requests that are ready together.
    [[nodiscard]] virtual millis due_ms(std::span<const util::wait_id> requests) = 0;
    [[nodiscard]] virtual spare_order order_behind(util::wait_id request) = 0;
    /// Answers a request that would wait for what is spare, if somewhere else can serve it. False if not.
    virtual bool divert(const item& next) = 0;
    /// How long its viewer is likely to take over the download, going by those. Nothing for a newcomer.
    [[nodiscard]] virtual std::optional<millis> download_ms(util::wait_id request,
                                                            const congestion::download_times& lines) = 0;
    /// False if it sent nothing, since the request must wait for something else first.
    virtual bool write(const item& next) = 0;
    /// More responses will be ready soon.
    [[nodiscard]] virtual bool in_burst() const = 0;
  };

  delivery_queue(util::scheduler& clock, viewer_link& link, load_controller& load, writer& to);

  void burst_began();
  /// Of those that are due together, if some lines are slow, newcomers go first, and then the slowest.
  void add(combination requested, render::delivery ready);
  /// For one that the writer has no memory for yet. It joins the lane `behind` a little later.
  void put_off(item later);
  /// Requests in the lane `behind` may have gained a seat or a turn.
  void reconsider();
  void add_expired(util::wait_id request);
  /// The responses that are ready, and can still be on time.
  [[nodiscard]] std::size_t ready() const;

 private:
  struct urgent_order {
    millis due_ms = 0;
    millis minus_rank = 0;  // by how long its download takes
    millis seat = 0;

    auto operator<=>(const urgent_order&) const = default;
  };

  /// Those who are next in an urgent lane.
  std::deque<item>& queue(lane which);
  [[nodiscard]] bool has_urgent() const;
  /// How long before its turn on the link the next resident may begin.
  [[nodiscard]] millis head_start_ms() const;
  /// The send window can take another response from that lane.
  bool can_write(lane from);
  void wake();
  void write_urgent();
  void add_behind(item late);
  void sort_behind();
  void write_behind();
  [[nodiscard]] millis slice_ends_ms() const;
  /// Returns how many it wrote.
  std::uint32_t write_slice(lane first, lane last);
  /// Returns how many of the lane's first requests it named to the writer.
  std::size_t preload(lane from);
  [[nodiscard]] millis defer_left_ms() const;
  void defer_reading();

  util::scheduler& clock_;
  viewer_link& link_;
  load_controller& load_;
  writer& writer_;
  std::map<urgent_order, std::deque<item>> resident_;  // always has an entry
  std::deque<item> expired_;
  std::multimap<spare_order, item> behind_;
  bool behind_is_stale_ = false;
  std::size_t behind_when_swept_ = 0;
  util::timer urgent_timer_;
  util::timer behind_timer_;
  std::vector<item> put_off_;
  util::timer put_off_timer_{clock_, util::priority::handshakes};
  millis counted_until_ms_ = 0;  // on the clock that leaves out stalls
  double counted_processor_ms_ = 0;
  bool held_back_ = false;
  bool waiting_for_link_ = false;  // at some time since the urgent lanes were empty
  std::optional<millis> deferring_since_ms_;
};

}  // namespace touchline::edge
