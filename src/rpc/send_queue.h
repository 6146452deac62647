// The messages that wait for one connection. Each channel keeps its order, and urgent channels go first.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>

#include "rpc/channel.h"
#include "util/types.h"

namespace touchline::rpc {

class send_queue {
 public:
  struct message {
    millis due_ms;  // it is not sent before
    channel on;
    std::string bytes;
  };

  void push(message waiting) {
    channel_queue& queue = by_rank_[rank_of(waiting.on)];
    queue.bytes += waiting.bytes.size();
    queue.messages.push_back(std::move(waiting));
    ++size_;
  }

  /// The most urgent message that was due by then.
  std::optional<message> pop_due(millis by_ms) {
    for (auto& [rank, queue] : by_rank_) {
      if (!queue.messages.empty() && queue.messages.front().due_ms <= by_ms) {
        message first = std::move(queue.messages.front());
        queue.messages.pop_front();
        queue.bytes -= first.bytes.size();
        --size_;
        return first;
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<millis> first_due_ms() const {
    std::optional<millis> first_ms;
    for (const auto& [rank, queue] : by_rank_) {
      if (!queue.messages.empty()) {
        const millis due_ms = queue.messages.front().due_ms;
        first_ms = std::min(first_ms.value_or(due_ms), due_ms);
      }
    }
    return first_ms;
  }

  /// Of that channel and the more urgent ones.
  [[nodiscard]] std::size_t bytes_ahead_of(channel on) const {
    std::size_t total = 0;
    for (const auto& [rank, queue] : by_rank_) {
      total += rank <= rank_of(on) ? queue.bytes : 0;
    }
    return total;
  }

  [[nodiscard]] std::size_t size() const { return size_; }

 private:
  struct channel_queue {
    std::list<message> messages;
    std::size_t bytes = 0;
  };

  std::map<std::size_t, channel_queue> by_rank_;
  std::size_t size_ = 0;
};

}  // namespace touchline::rpc
