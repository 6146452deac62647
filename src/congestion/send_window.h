// One window over all of a server's segments, of any size. It holds nothing itself: while it is shut,
// whoever has responses ready keeps them, where they can still be put in order or replaced.
//
// The kernel takes a whole segment at once, however full the network is, and asking it about every socket
// would cost a tenth as much as the writes. So some dozens of responses in each window are probed, and
// link_model learns from those.
//
// - Bytes are in flight until a response that was sent after them is heard of, or is long overdue. So a
//   slow or silent client holds up nobody.
// - Only segments teach the model, and none from a connection whose past is far worse than others', or
//   that waits behind its own connection's earlier bytes.
// - Sound that is behind its own viewer's video can show that a queue has gone, but not that there is one.
// - Other answers can take half of the time from segments, and no more.
// - Delays err short, so a stall of this process is not blamed on the network.
#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include "congestion/dispersion.h"
#include "congestion/download_times.h"
#include "congestion/link_model.h"
#include "congestion/stated_pace.h"
#include "congestion/traffic_class.h"
#include "io/tcp_info.h"
#include "util/scheduler.h"

namespace touchline::congestion {

struct link_stats {
  std::uint64_t bytes = 0;          // of all responses, since the start
  std::uint64_t segment_bytes = 0;  // of those
  /// Since the start: the time for which responses have waited for the window, and what left meanwhile.
  millis waited_ms = 0;
  std::uint64_t bytes_while_waiting = 0;
};

class send_window {
 public:
  /// It must outlive the window's use of it: a server's connections are reused, and never freed.
  class connection {
   public:
    virtual ~connection() = default;

    /// Nothing if the client of the write with that number has gone.
    [[nodiscard]] virtual std::optional<io::tcp_progress> progress(std::uint64_t serial) const = 0;
    /// Its packets leave no faster than that from now on, or as fast as TCP likes if there is no value.
    virtual void cap_pace(std::optional<double> bytes_per_ms) = 0;
    /// All that it has been given so far, acknowledged or not. 0 will do if the socket is empty.
    [[nodiscard]] virtual std::uint64_t wire_bytes() const { return 0; }

   private:
    friend class send_window;
    millis weighs_again_ms_ = 0;  // it counts in what is usual once a period, however often it asks
  };

  /// `max_mbit_s` caps the pace, unless it is 0. The windows that have the same `link` share that cap.
  explicit send_window(util::scheduler& clock, std::uint32_t max_mbit_s = 0,
                       std::shared_ptr<stated_pace> link = std::make_shared<stated_pace>());

  /// Caps the pace as well, unless it is 0.
  void set_link_rate(double mbit_s);
  void set_stolen_share(double share) { model_.set_stolen_share(share); }
  /// Call it before a response, or a piece of one, is written.
  void sending(connection& to, std::uint64_t serial, std::size_t bytes, traffic_class traffic,
               std::uint32_t viewer = 0);
  /// That many clients are each due that many bytes every `period_ms`, and some answer every `answer_ms`.
  void expect(std::size_t clients, double bytes_each, millis period_ms, millis answer_ms);
  /// Ask only with a response to send, since a "no" counts as waiting for the link. Ask again in 1 ms.
  /// One that its own line will spread out may begin `early_ms` before its turn.
  [[nodiscard]] bool is_open(millis early_ms = 0);
  /// An answer with no body need not wait for a large one's share of the window. Such answers take half of
  /// the time at most, and go faster than the pace if they must, since a client that hears nothing
  /// reconnects.
  [[nodiscard]] bool has_room_for_head() const;
  /// For a large answer that can wait. True if it may go now, in time that no segment wants.
  [[nodiscard]] bool take_spare(std::size_t bytes);

  [[nodiscard]] const link_stats& stats() const { return stats_; }
  /// The network or `max_mbit_s` sets the pace. Until then a wait only shows that the window has yet to grow.
  [[nodiscard]] bool link_limited() const { return model_.congested() || least_ms_per_byte_ > 0; }
  [[nodiscard]] double window_bytes() const { return model_.full_window(); }
  [[nodiscard]] double newcomers_allowed() const { return model_.newcomers_allowed(clock_.now_ms()); }
  [[nodiscard]] std::uint32_t clients_allowed() const { return model_.clients_allowed(clock_.now_ms()); }
  /// That segments have lately met in the network, by waiting or by being lost. 0 unless some have also had
  /// to wait for the window: until then the trouble is on viewers' own lines, for all that this server knows.
  [[nodiscard]] millis queue_ms() const;
  /// The link is no faster than this. 0 if nothing has shown a bound.
  [[nodiscard]] double seen_mbit_s() const { return pairs_.bytes_per_ms(clock_.now_ms()) / 125; }
  [[nodiscard]] download_stats downloads() const;
  [[nodiscard]] const download_times& lines() const { return downloads_; }

 private:
  struct probe {
    const connection* to = nullptr;
    std::uint64_t serial = 0;
    std::size_t bytes = 0;
    std::size_t stands_for = 0;  // bytes, since the last probe
    std::uint64_t offset = 0;    // of its end, among all bytes sent
    std::uint64_t start = 0;     // of its first byte, among its connection's
    io::tcp_progress before;
    std::optional<link_model::probe> sample;
    millis trip_ms = 0;
    std::size_t flight_bytes = 0;  // once this much has arrived, its first flight has got through
    millis flight_ms = 0;          // that those take to leave
    millis sent_ms = 0;
    millis unheard_at_ms = 0;  // the last time that none of it had been acknowledged
    millis next_poll_ms = 0;
    std::size_t acknowledged = 0;
    std::size_t arrived = 0;  // selective acknowledgements included
    millis progress_ms = 0;   // when that last grew
    traffic_class traffic = traffic_class::video;
    std::uint32_t viewer = 0;
    bool behind_video = false;  // its own viewer's
    bool late = false;
    bool overdue = false;
    bool settled = false;

    [[nodiscard]] std::size_t acknowledged_in(const io::tcp_progress& seen) const {
      return seen.acknowledged_bytes - std::min(start, seen.acknowledged_bytes);
    }
    [[nodiscard]] download_times::download download(millis now_ms) const {
      return {to, start, bytes, now_ms - sent_ms, viewer};
    }
  };

  struct large_answer {
    const connection* to = nullptr;
    std::uint64_t serial = 0;
    std::uint64_t end = 0;  // among its connection's bytes
    std::uint64_t acknowledged = 0;
    millis progress_ms = 0;
  };

  /// Segments have lately met a queue, and with no stated rate the pace may be far above the link's speed.
  [[nodiscard]] bool rations_answers() const;
  /// Under way. One that its client has stopped reading does not count.
  bool has_too_many_large_answers(millis now_ms);
  [[nodiscard]] std::size_t in_flight() const { return sent_ - passed_; }
  /// By its own pace and by the link's.
  [[nodiscard]] double busy_until_ms() const { return std::max(paced_until_ms_, link_->all.until_ms()); }
  /// Takes a response's time from the pace.
  void charge_segment(connection& to, std::size_t bytes, millis now_ms);
  void charge_answer(std::size_t bytes, millis now_ms);
  [[nodiscard]] double ms_per_byte(std::size_t bytes) const;
  [[nodiscard]] bool wants_probe(std::size_t ahead_bytes, millis now_ms) const;
  /// By its past alone, so what the others meet next is still a fair sample of a link that all share.
  bool has_own_trouble(connection& to, const io::tcp_progress& past, millis now_ms);
  /// Its sound would wait for that on its own line, which the sound's connection does not show. Only probes
  /// are known, but nearly all video that is large enough to matter is probed.
  [[nodiscard]] bool video_under_way(std::uint32_t viewer) const;
  void poll();
  /// False once there is no more to learn from it.
  bool follow(probe& each, millis now_ms);
  /// Tells the model what has become of its first flight.
  void learn(probe& each, const io::tcp_progress& seen, millis now_ms);
  void note_wait(millis now_ms);

  util::scheduler& clock_;
  util::timer timer_;
  double max_mbit_s_;
  double least_ms_per_byte_ = 0;
  std::shared_ptr<stated_pace> link_;
  link_model model_;
  link_stats stats_;
  std::vector<probe> probes_;
  std::vector<large_answer> large_answers_;
  std::size_t most_large_answers_ = 1;
  millis looked_at_answers_ms_ = 0;
  millis queue_known_until_ms_ = 0;
  download_times downloads_;
  dispersion pairs_;
  link_model::average usual_repeats_;  // the share of a connection's packets
  link_model::average usual_delay_ms_;
  std::uint64_t sent_ = 0;    // bytes of segments
  std::uint64_t passed_ = 0;  // bytes that are no longer in flight
  std::uint64_t probed_ = 0;  // the newest probe's offset
  millis probed_ms_ = 0;
  millis heard_ms_ = 0;   // when more of any probe was last found acknowledged
  double gap_phase_ = 0;  // varies the gaps between probes, or they could fall in step with the clients
  millis next_poll_ms_ = 0;
  millis idle_from_ms_ = 0;  // with nothing more sent, nothing is in flight from then on
  millis trip_ms_ = 0;       // of the newest probe
  double paced_until_ms_ = 0;
  double slot_ms_per_byte_ = 0;  // the pace of the last segment
  double heads_until_ms_ = 0;
  double spare_until_ms_ = 0;
  double longest_head_ms_ = std::numeric_limits<double>::infinity();  // of the pace, for each
  millis answer_ms_ = 350;
  millis shut_ms_ = 0;  // when it was last found shut
  std::uint64_t bytes_when_shut_ = 0;
};

}  // namespace touchline::congestion
