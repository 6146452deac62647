#include "http/write_threads.h"

#include <vector>

#include "http/server_connection.h"

namespace touchline::http {
namespace {

constexpr std::size_t responses_per_batch = 64;
/// A few large responses are worth a thread too, and the last of a batch waits for all the others.
constexpr std::size_t bytes_per_batch = std::size_t{2} << 20;
/// It takes several times as long to write as a thread does to wake.
constexpr std::size_t bytes_worth_a_thread = std::size_t{128} << 10;
constexpr std::size_t max_batches_per_thread = 16;
constexpr millis max_queued_ms = 400;

}  // namespace

struct write_threads::batch {
  struct entry {
    server_connection* to = nullptr;
    std::size_t own_bytes = 0;
    std::size_t shared_buffers = 0;
    std::size_t suffix_bytes = 0;
    accepted_connection* resumed = nullptr;  // in place of all the above
  };

  void write(const io::loop& clock) {
    std::string_view own = bytes;
    buffer_chain shared = buffers;
    for (; sent < entries.size() && clock.now_ms() - begun_ms < max_queued_ms; ++sent) {
      const entry& next = entries[sent];
      if (next.resumed != nullptr) {
        next.resumed->write_queued();
        continue;
      }
      next.to->write({.prefix = own.substr(0, next.own_bytes),
                      .chain = shared.first(next.shared_buffers),
                      .suffix = own.substr(next.own_bytes, next.suffix_bytes)});
      own.remove_prefix(next.own_bytes + next.suffix_bytes);
      shared = shared.subspan(next.shared_buffers);
    }
  }

  void report() const {
    for (std::size_t i = 0; i < entries.size(); ++i) {
      if (entries[i].resumed != nullptr) {
        entries[i].resumed->give_back_resumed(i < sent);
      } else {
        entries[i].to->give_back(i < sent);
      }
    }
  }

  millis begun_ms = 0;
  std::vector<entry> entries;
  std::string bytes;                  // every output's `prefix`, `body` and `suffix`, end to end
  std::vector<shared_bytes> buffers;  // likewise its `tail` and `chain`
  std::size_t body_bytes = 0;
  std::size_t sent = 0;
};

write_threads::batch& write_threads::filling() {
  if (!filling_) {
    filling_ = std::make_shared<batch>(batch{.begun_ms = loop_.now_ms()});
    filling_->entries.reserve(responses_per_batch);
    filling_->buffers.reserve(responses_per_batch);
    loop_.peer_poller().revisit(*this);
  }
  return *filling_;
}

void write_threads::submit(server_connection& to, const output& message) {
  batch& next = filling();
  next.bytes.append(message.prefix).append(message.body).append(message.suffix);
  next.buffers.insert(next.buffers.end(), message.tail.begin(), message.tail.end());
  next.buffers.insert(next.buffers.end(), message.chain.begin(), message.chain.end());
  next.entries.push_back({&to, message.prefix.size() + message.body.size(),
                          message.tail.size() + message.chain.size(), message.suffix.size()});
  next.body_bytes += message.size();
  hand_off_if_full();
}

void write_threads::resume(accepted_connection& which, std::size_t queued_bytes) {
  batch& next = filling();
  next.entries.push_back({.resumed = &which});
  next.body_bytes += queued_bytes;
  hand_off_if_full();
}

void write_threads::hand_off_if_full() {
  if (filling_->entries.size() == responses_per_batch || filling_->body_bytes >= bytes_per_batch) {
    hand_off();
  }
}

bool write_threads::saturated() const {
  return batches_out_ >= threads_ * max_batches_per_thread;
}

void write_threads::on_ready(std::uint32_t /*events*/) {
  if (filling_ && filling_->body_bytes >= bytes_worth_a_thread) {
    hand_off();
  } else if (const auto rest = std::exchange(filling_, nullptr)) {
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
