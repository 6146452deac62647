#include "origin/archive/archive_server.h"

#include "util/log.h"

namespace touchline::origin {
namespace {

constexpr std::size_t max_reads = 16;
constexpr double kilobytes_a_mbit = 125;
constexpr double burst_s = 0.1;
constexpr millis refill_ms = 5;

}  // namespace

archive_server::archive_server(const archive_context& context, archive_store& store, std::uint32_t mbit_s)
    : context_(context),
      store_(store),
      kilobytes_(mbit_s * kilobytes_a_mbit, mbit_s * kilobytes_a_mbit * burst_s, context.clock.now_ms()),
      timer_(context.clock, util::priority::upkeep) {}

void archive_server::serve(node_id from, const archive::request& asked, archive_store::read_callback done) {
  const bool for_origin = context_.view.knows(from) && context_.view.node(from).role() == cluster::origin;
  if (asked.has_given() && for_origin) {
    store_.deposit(asked.given(), [done = std::move(done)](const std::string& error) {
      if (!error.empty()) {
        log::error("this origin could not archive a page", {{"cause", error}});
      }
      done(error.empty() ? archive::found : archive::failed, nullptr);
    });
    return;
  }
  // A page is small, and a viewer needs it before anything else.
  waiting_.insert(asked.wanted().hash().empty() ? waiting_.begin() : waiting_.end(),
                  {asked.wanted(), for_origin, context_.clock.now_ms(), std::move(done)});
  wake(0);
}

void archive_server::wake(millis delay_ms) {
  if (!waiting_.empty() && reading_ < max_reads && !timer_.pending()) {
    timer_.once(delay_ms, [this] { start_reads(); });
  }
}

void archive_server::start_reads() {
  const millis now_ms = context_.clock.now_ms();
  while (!waiting_.empty() && reading_ < max_reads && kilobytes_.available(now_ms) > 0) {
    const waiting_read next = std::move(waiting_.front());
    waiting_.pop_front();
    // An origin asks for only a few at a time, and waits for as long as bytes arrive.
    if (!next.for_origin && now_ms - next.asked_ms > feed::archive_link::timeout_ms / 2) {
      unserved_.Increment();
      next.done(archive::failed, nullptr);
      continue;
    }
    ++reading_;
    const auto answer = [this, next](archive::outcome result, const shared_bytes& bytes) {
      --reading_;
      if (bytes) {
        kilobytes_.add(-static_cast<double>(bytes->size()) / 1000, context_.clock.now_ms());
        blobs_sent_.Increment(next.for_origin || next.wanted.hash().empty() ? 0 : 1);
      }
      next.done(result, bytes);
      wake(0);
    };
    // An origin that asks has looked everywhere else.
    next.for_origin ? store_.read_own_copy(next.wanted, answer) : store_.read(next.wanted, answer);
  }
  wake(refill_ms);
}

}  // namespace touchline::origin
