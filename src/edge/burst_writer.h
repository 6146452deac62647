// Works through the composites that are ready, in short slices, so that heartbeats and other composites keep
// moving during a burst. Displaced viewers go last, so that their arrival makes nobody else late.
#pragma once

#include <deque>
#include <functional>

#include "assembly/assembler.h"
#include "edge/burst_meter.h"
#include "edge/held_requests.h"

namespace touchline::edge {

class burst_writer {
 public:
  using write_one = std::function<void(held_requests::name, const assembly::delivery&)>;

  burst_writer(base::scheduler& clock, const ledger::sessions& sessions, net::http_server& server,
               const assembly::assembler& assembler, held_requests& held, burst_meter& meter, write_one write)
      : clock_(clock),
        sessions_(sessions),
        server_(server),
        assembler_(assembler),
        held_(held),
        meter_(meter),
        write_(std::move(write)),
        timer_(clock) {}

  void burst_began();
  void add(assembly::delivery ready);
  [[nodiscard]] bool writing() const { return !residents_.empty() || !displaced_.empty(); }

 private:
  struct outgoing {
    assembly::delivery ready;
    std::size_t next = 0;  // the first waiter still to be written
  };

  void pace_reading(millis now_ms);
  void write_slice();
  void write_some(std::deque<outgoing>& queue);

  base::scheduler& clock_;
  const ledger::sessions& sessions_;
  net::http_server& server_;
  const assembly::assembler& assembler_;
  held_requests& held_;
  burst_meter& meter_;
  write_one write_;
  std::deque<outgoing> residents_;
  std::deque<outgoing> displaced_;
  base::timer timer_;
  millis burst_began_ms_ = 0;
};

}  // namespace touchline::edge
