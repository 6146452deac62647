#include "http/write_threads.h"

#include <vector>

#include "http/server_connection.h"

namespace touchline::http {
namespace {

constexpr std::size_t batch_answers = 64;
constexpr std::size_t batches_a_thread = 16;
constexpr millis freshness_ms = 400;

}  // namespace

struct write_threads::batch {
  struct answer {
    server_connection* to;
    std::size_t own_bytes;
    shared_bytes tail;
  };

  void write(const io::loop& clock) {
    std::string_view rest = bytes;
    for (; sent < answers.size() && clock.now_ms() - begun_ms < freshness_ms; ++sent) {
      const answer& next = answers[sent];
      next.to->write_submitted(rest.substr(0, next.own_bytes), next.tail);
      rest.remove_prefix(next.own_bytes);
    }
  }

  void report() const {
    for (std::size_t i = 0; i < answers.size(); ++i) {
      answers[i].to->written(i < sent);
    }
  }

  millis begun_ms = 0;
  std::vector<answer> answers;
  std::string bytes;  // every answer's head and body, end to end
  std::size_t sent = 0;
};

void write_threads::submit(server_connection& to, std::string_view head, std::string_view body,
                           shared_bytes tail) {
  if (!filling_) {
    filling_ = std::make_shared<batch>(batch{.begun_ms = loop_.now_ms()});
    filling_->answers.reserve(batch_answers);
    loop_.foreground().revisit(*this);
  }
  filling_->bytes.append(head).append(body);
  filling_->answers.push_back({&to, head.size() + body.size(), std::move(tail)});
  if (filling_->answers.size() == batch_answers) {
    hand_off();
  }
}

bool write_threads::saturated() const {
  return batches_out_ >= threads_ * batches_a_thread;
}

void write_threads::on_ready(std::uint32_t /*events*/) {
  // A few answers are not worth waking a thread for.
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
