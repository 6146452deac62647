#include "http/write_threads.h"

#include <vector>

#include "http/server_connection.h"

namespace touchline::http {
namespace {

constexpr std::size_t responses_per_batch = 64;
/// A few large responses are worth a thread too, and the last of a batch waits for all the others.
constexpr std::size_t bytes_per_batch = std::size_t{2} << 20;
constexpr std::size_t max_batches_per_thread = 16;
constexpr millis max_queued_ms = 400;

}  // namespace

struct write_threads::batch {
  struct entry {
    server_connection* to;
    std::size_t own_bytes;
    std::size_t shared_buffers;
  };

  void write(const io::loop& clock) {
    std::string_view own = bytes;
    buffer_chain shared = buffers;
    for (; sent < entries.size() && clock.now_ms() - begun_ms < max_queued_ms; ++sent) {
      const entry& next = entries[sent];
      next.to->write_submitted(own.substr(0, next.own_bytes), shared.first(next.shared_buffers));
      own.remove_prefix(next.own_bytes);
      shared = shared.subspan(next.shared_buffers);
    }
  }

  void report() const {
    for (std::size_t i = 0; i < entries.size(); ++i) {
      entries[i].to->written(i < sent);
    }
  }

  millis begun_ms = 0;
  std::vector<entry> entries;
  std::string bytes;                  // every response's head and `body`, end to end
  std::vector<shared_bytes> buffers;  // likewise its `tail` and `chain`
  std::size_t body_bytes = 0;
  std::size_t sent = 0;
};

void write_threads::submit(server_connection& to, std::string_view head, const response& whole) {
  if (!filling_) {
    filling_ = std::make_shared<batch>(batch{.begun_ms = loop_.now_ms()});
    filling_->entries.reserve(responses_per_batch);
    filling_->buffers.reserve(responses_per_batch);
    loop_.peer_poller().revisit(*this);
  }
  filling_->bytes.append(head).append(whole.body);
  filling_->buffers.push_back(whole.tail);
  filling_->buffers.insert(filling_->buffers.end(), whole.chain.begin(), whole.chain.end());
  filling_->entries.push_back({&to, head.size() + whole.body.size(), 1 + whole.chain.size()});
  filling_->body_bytes += whole.body_bytes();
  if (filling_->entries.size() == responses_per_batch || filling_->body_bytes >= bytes_per_batch) {
    hand_off();
  }
}

bool write_threads::saturated() const {
  return batches_out_ >= threads_ * max_batches_per_thread;
}

void write_threads::on_ready(std::uint32_t /*events*/) {
  // A few responses are not worth waking a thread for.
  if (const auto rest = std::exchange(filling_, nullptr)) {
    rest->write(loop_);
    rest->report();
  }
}

void write_threads::hand_off() {
  if (!workers_) {
    workers_.emplace(loop_, threads_, "write");
  }
  const auto full = std::exchange(filling_, nullptr);
  ++batches_out_;
  workers_->run([this, full] { full->write(loop_); },
                [this, full] {
                  --batches_out_;
                  full->report();
                });
}

}  // namespace touchline::http
