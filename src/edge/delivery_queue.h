// Works through the composites that are ready, in short slices, so that heartbeats and other composites keep
// moving during a burst. Displaced viewers go last, so that their arrival makes nobody else late.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "edge/delivery_stats.h"
#include "edge/held_requests.h"
#include "render/render_cache.h"

namespace touchline::edge {

class delivery_queue {
 public:
  using write_one = std::function<void(held_requests::name, const render::delivery&)>;

  delivery_queue(util::scheduler& clock, http::http_server& server, render::render_cache& assembler,
                 held_requests& held, delivery_stats& meter, write_one write)
      : clock_(clock),
        server_(server),
        assembler_(assembler),
        held_(held),
        meter_(meter),
        write_(std::move(write)),
        timer_(clock) {}

  void burst_began();
  void add(render::delivery ready);
  /// Answers are being written, or the burst is young and more are about to be.
  [[nodiscard]] bool busy() const { return writing() || (assembler_.in_burst() && first_for_ms() > 0); }

 private:
  struct outgoing {
    held_requests::name request = held_requests::none;
    std::shared_ptr<const render::delivery> ready;
  };

  [[nodiscard]] bool writing() const { return !residents_.empty() || !displaced_.empty(); }
  /// How much longer this burst's writes go before other work.
  [[nodiscard]] millis first_for_ms() const;
  void put_writes_first();
  void write_slice();
  void write_next(std::deque<outgoing>& queue);
  void look_ahead(const std::deque<outgoing>& queue);

  util::scheduler& clock_;
  http::http_server& server_;
  render::render_cache& assembler_;
  held_requests& held_;
  delivery_stats& meter_;
  write_one write_;
  std::deque<outgoing> residents_;
  std::deque<outgoing> displaced_;
  util::timer timer_;
  millis burst_began_ms_ = 0;
  bool deferring_ = false;
};

}  // namespace touchline::edge
