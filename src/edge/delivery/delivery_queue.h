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
#include "render/render_cache.h"
#include "util/wait_list.h"

namespace touchline::edge {

class delivery_queue {
 public:
  /// In the order in which they are written.
  enum class lane : std::uint8_t {
    resident,
    expired,  // `wait` has run out. A 204 costs the loop as much as a segment, and the link far less.
    behind,   // already late, so it gets what is spare, and shares that with new connections
  };
  struct item {
    util::wait_id request = 0;
    combination requested;                          // what it was waiting for
    std::shared_ptr<const render::delivery> ready;  // null in the lane `expired`
  };

  static constexpr std::size_t preload_count = 32;

  class writer {
   public:
    virtual ~writer() = default;
    /// These requests are next.
    virtual void preload(std::span<const util::wait_id> requests) = 0;
    /// Nothing if the request has been answered.
    virtual std::optional<lane> lane_of(util::wait_id request) = 0;
    /// When the segment that it asks for reached the site.
    [[nodiscard]] virtual millis base_ms(util::wait_id request) = 0;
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
  /// A `prompt` one goes to the front. If some lines are slow, newcomers follow, and then the slowest.
  void add(combination requested, render::delivery ready, bool prompt);
  void add_expired(util::wait_id request);
  /// The responses that are ready, and can still be on time.
  [[nodiscard]] std::size_t ready() const;

 private:
  /// Those who are next in an urgent lane.
  std::deque<item>& queue(lane which);
  [[nodiscard]] bool has_urgent() const;
  /// How long before its turn on the link the next resident may begin.
  [[nodiscard]] millis head_start_ms() const;
  /// The write threads and the send window can take another response from that lane.
  bool can_write(lane from);
  void wake();
  void write_urgent();
  void add_behind(item late);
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
  /// By how long their downloads take, or a greater rank. It always has an entry for 0.
  std::map<millis, std::deque<item>, std::greater<>> resident_{{0, {}}};
  std::deque<item> expired_;
  /// By their segments' times. Those nearest the live edge go first, so that as many as fit are soon on time
  /// again. In turn, all of them would stay late.
  std::multimap<millis, item, std::greater<>> behind_;
  std::size_t behind_when_swept_ = 0;
  util::timer urgent_timer_;
  util::timer behind_timer_;
  millis counted_until_ms_ = 0;  // on the clock that leaves out stalls
  double counted_processor_ms_ = 0;
  bool held_back_ = false;
  bool waiting_for_writers_ = false;
  bool waiting_for_link_ = false;  // at some time since the urgent lanes were empty
  std::optional<millis> deferring_since_ms_;
};

}  // namespace touchline::edge
