#include "feed/archive/fetch_queue.h"

#include <algorithm>

namespace touchline::feed {
namespace {

constexpr std::size_t min_budget_bytes = std::size_t{1} << 20;
constexpr std::size_t max_budget_bytes = std::size_t{32} << 20;
/// About what old video may add to a live segment's journey.
constexpr millis slow_ms = 500;
/// It leaves a site peer time to get the answer.
constexpr millis max_wait_ms = archive_link::timeout_ms / 2;

}  // namespace

fetch_queue::fetch_queue(util::scheduler& clock, const rpc::transport& peers)
    : clock_(clock), peers_(peers), window_(min_budget_bytes), timer_(clock) {}

void fetch_queue::add(const std::string& key, fetch begin, archive_link::callback done) {
  auto& callers = callers_[key];
  callers.push_back(std::move(done));
  if (callers.size() == 1) {
    waiting_.push_back({key, std::move(begin), clock_.now_ms()});
    timer_.once(0, [this] { advance(); });
  }
}

void fetch_queue::advance() {
  const millis now_ms = clock_.now_ms();
  while (!waiting_.empty()) {
    const millis left_ms = waiting_.front().added_ms + max_wait_ms - now_ms;
    const bool alone = window_.is_idle();
    if (left_ms > 0 && !window_.try_begin()) {
      timer_.once(left_ms, [this] { advance(); });
      return;
    }
    const entry next = std::move(waiting_.front());
    waiting_.pop_front();
    if (left_ms <= 0) {
      finish(next.key, archive::failed, nullptr);
      continue;
    }
    next.begin([this, key = next.key, now_ms, alone](archive::outcome result, const shared_bytes& bytes) {
      window_.end();
      if (bytes) {
        on_fetched(bytes->size(), clock_.now_ms() - now_ms, alone);
      }
      finish(key, result, bytes);
      timer_.once(0, [this] { advance(); });
    });
  }
}

// A fetch that was slow while nothing else is arriving waited for an origin or a bucket, and not for the
// link.
void fetch_queue::on_fetched(std::size_t bytes, millis took_ms, bool began_alone) {
  unloaded_ms_ = began_alone ? took_ms : std::min(unloaded_ms_, took_ms);
  const millis queued_ms = took_ms - unloaded_ms_;
  window_.note_size(bytes);
  if (const std::size_t budget = window_.budget_bytes(); queued_ms <= slow_ms && !waiting_.empty()) {
    window_.set_budget_bytes(std::min(budget + (bytes / 2), max_budget_bytes));
  } else if (queued_ms > slow_ms && peers_.receiving(rpc::channel::archive_bulk)) {
    window_.set_budget_bytes(std::max(budget / 2, min_budget_bytes));
  }
}

void fetch_queue::finish(const std::string& key, archive::outcome result, const shared_bytes& bytes) {
  const auto callers = callers_.extract(key);
  for (const archive_link::callback& done : callers.mapped()) {
    done(result, bytes);
  }
}

}  // namespace touchline::feed
