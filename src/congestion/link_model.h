// What all of a server's connections together may have in flight through the narrowest link that they share.
// TCP steers each connection alone, and a segment fits in its first flight, so thousands that start at once
// overflow that link's queue. What is lost or waits there includes heartbeats, leases and handshakes.
//
// The model is one window. It starts wide open, and is paced over a round trip once it has had to be cut.
// Each probed response moves it a little, in proportion to the bytes that it stands for:
//
//   delay   towards the size that keeps the network's queue at its target
//   loss    to what was delivered, for a queue too short to show as delay. It then grows with caution.
//
// - Each burst starts at a fraction of it, until the first acknowledgements show that the link is as it was.
// - It grows only while responses wait for it, and what it has learnt expires by the clock.
// - Its pace is never under one burst a period on a guess. If the link cannot carry that pace, its queue
//   overflows or grows without end. Each such proof halves that floor, and a clear period restores it.
// - The longer a burst takes, the more queue and loss it puts up with. So servers on one link finish
//   together.
// - Delay, and a little loss, count only beyond what responses meet while this server is idle. So it neither
//   gives way to other people's downloads, nor blames itself for viewers' radio links.
// - A full link keeps delivering, and loses responses round after round. A host that stalls delivers nothing
//   and loses one run of them, which says nothing of the link's speed.
// - While a hypervisor takes time from this host, the delay that a burst meets from its start is the host's.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>

#include "util/types.h"

namespace touchline::congestion {

class link_model {
 public:
  /// A mean that forgets.
  struct average {
    double span = 128;  // samples
    double mean = 0;
    double samples = 0;

    void add(double sample);
    [[nodiscard]] bool settled() const { return samples >= span; }
  };
  struct probe {
    millis sent_ms = 0;
    double stands_for = 0;  // bytes
    double offset = 0;      // of its end, among all that probes have stood for
    double ahead = 0;       // bytes in flight before it
    double window = 0;
    bool paced = false;
    bool slowest = false;  // it left at about the least pace
    bool idle = false;
    bool restarting = false;
    double host_may_hold_ms = 0;    // only for the first few of a burst, which measure that
    std::optional<double> fitting;  // the window that would have been delivered, if it turns out to be lost
  };

  /// TCP's initial window, which it also goes back to after a pause. It steers the rest of a response itself.
  static constexpr std::uint32_t first_flight_packets = 10;
  static constexpr std::size_t first_flight_bytes = first_flight_packets * 1500UL;

  /// That many clients are each due that many bytes every `period_ms`.
  void expect(std::size_t clients, double bytes_each, millis period_ms);
  /// A hypervisor takes that share of this host's time. Packets then wait inside the host, whatever the pace.
  void set_stolen_share(double share);
  /// What that share usually adds to a round trip.
  [[nodiscard]] double host_delay_ms() const { return host_delay_ms_; }
  void waited(millis now_ms) { waited_ms_ = busy_ms_ = now_ms; }
  /// It starts afresh once nothing has cut the window for a long time.
  void expire(millis now_ms);
  [[nodiscard]] probe probe_sent(std::size_t ahead, std::size_t stands_for, millis now_ms);
  /// Its first bytes were acknowledged `delay_ms` later than an empty path could explain, which was
  /// `trip_ms`.
  void arrived(const probe& sent, millis trip_ms, millis delay_ms);
  /// A later one has arrived, and this should have by now. It may be lost, which TCP takes longer to say.
  void overdue(probe& sent);
  /// Its first flight has all arrived, or some of it has had to be sent again.
  void settled(const probe& sent, bool lost);

  /// The least queue that is heeded.
  [[nodiscard]] static double harmless_ms();
  [[nodiscard]] double window() const { return std::max(std::min(window_, restart_), least_window()); }
  /// More than the window while it is at the least pace, which late acknowledgements must not slow.
  [[nodiscard]] double most_in_flight() const;
  /// In bytes a millisecond.
  [[nodiscard]] double pace() const { return window() / round_ms(); }
  /// These two leave out the start of a burst.
  [[nodiscard]] double full_window() const { return std::max(window_, least_window()); }
  [[nodiscard]] double full_pace() const { return full_window() / round_ms(); }
  /// How many clients may be about to fetch a first segment. It has a bound only just after the first
  /// cut, when the link is known to be narrow, and nothing has yet waited long enough to tell how narrow.
  [[nodiscard]] double newcomers_allowed(millis now_ms) const;
  /// How many clients it may have. It has a bound only just after a queue that is not its own has appeared.
  /// That cuts no window, though it may be a crowd's at other servers, who then send the crowd here.
  [[nodiscard]] std::uint32_t clients_allowed(millis now_ms) const;
  /// The window has had to be cut at some time. Until then nothing is paced.
  [[nodiscard]] bool congested() const { return congested_; }
  /// By then a response that was not lost has been acknowledged, if the window is right.
  [[nodiscard]] millis allowed_ms(millis trip_ms) const;
  /// That this server's responses met last, beyond what they meet while it is idle.
  [[nodiscard]] double queue_ms() const { return queue_ms_; }
  /// The share of the last few windows that is overdue.
  [[nodiscard]] double missing() const { return missing_; }
  /// A response that is sent now, with that much ahead of it, meets no trouble of this server's making.
  [[nodiscard]] bool idle(std::size_t ahead, millis now_ms) const;
  /// A server that delay keeps from ever being idle cannot tell its own queue from other people's. So once a
  /// period it sends nothing for a round trip, at a time by the wall clock that all servers share.
  [[nodiscard]] bool pauses(millis now_ms, millis wall_ms);
  [[nodiscard]] bool wants_idle_probes() const { return !idle_loss_.settled(); }

 private:
  static constexpr double unbounded = std::numeric_limits<double>::infinity();

  [[nodiscard]] double empty_trip_ms() const;
  [[nodiscard]] double round_ms() const { return empty_trip_ms() + queue_ms_; }
  [[nodiscard]] double usual_loss() const;
  /// With which a burst has just arrived when the next begins.
  [[nodiscard]] double needed_window() const;
  [[nodiscard]] double least_window() const;
  /// How many periods a burst takes at this pace.
  [[nodiscard]] double pressure() const { return burst_bytes_ / period_ms_ / pace(); }
  /// What leaves in that share of a period, if bursts take a quarter of it or more.
  [[nodiscard]] double bytes_in(double periods) const;
  [[nodiscard]] double target_ms() const;
  [[nodiscard]] bool waited_for(const probe& sent) const;
  [[nodiscard]] bool in_last_silence(const probe& sent) const;
  /// How much of the window was being used. 0 if too little to say anything.
  [[nodiscard]] double in_use(const probe& sent) const;
  /// Returns how much more is missing than is usual.
  double note_missing(const probe& sent, double missing);
  /// That much of a round trip is no queue of this server's, so the window grows to keep its pace.
  void blame_host(double delay_ms);
  void note_others_queue(const probe& sent);
  /// Loss is the only sign of a full link, or has only just been seen.
  [[nodiscard]] bool needs_caution(const probe& sent) const;
  void grow(const probe& sent, double error);
  /// That probe shows that the link carries less than it is being sent.
  void note_overfull(const probe& sent);
  void cut_to(double bytes, const probe& cause);

  double window_ = 4 << 20;
  double restart_ = unbounded;  // RFC 5681's restart window, as it grows back
  bool congested_ = false;
  double proven_ = 0;  // bytes that have been in flight with no queue
  double owed_ = 1;    // the share of the needed pace that no cut takes away
  // These are offsets.
  double halved_at_ = 0;
  double sent_ = 0;
  double arrived_ = 0;       // the highest
  double silence_from_ = 0;  // the last long run of which nothing arrived, if it was a lone one
  double silence_to_ = 0;
  double burst_bytes_ = 0;
  double bytes_each_ = 0;
  double period_ms_ = 1;
  millis first_cut_ms_ = 0;
  struct {
    millis first_ms = 0;
    millis last_ms = 0;
    double clients_at_first = 0;
  } others_queue_;
  millis cut_ms_ = 0;
  millis held_ms_ = 0;  // when a queue or a loss last kept it under the needed pace
  millis lost_ms_ = 0;
  millis deep_until_ms_ = 0;  // until then the network's queue is taken to be deep enough to show as delay
  millis waited_ms_ = 0;
  millis idle_ms_ = 0;  // when it last sent while idle
  millis busy_ms_ = 0;  // when it last waited, or had more than a few responses in flight

  average trip_ms_;
  average idle_loss_;
  average idle_delay_ms_{32};
  // A queue delays everyone, and a client's own link only that client.
  std::array<double, 5> delays_ms_{};  // the newest first
  double queue_ms_ = 0;
  double host_delay_ms_ = 0;
  std::size_t probes_since_idle_ = 0;
  double missing_ = 0;
  double loss_ = 0;  // over about a period, and no more than it takes to be cautious
};

}  // namespace touchline::congestion
