// Work that blocks or computes, kept off the loop so that heartbeats never wait for it.
#pragma once

#include <functional>
#include <memory>
#include <utility>

namespace touchline::origin {

/// Runs `job` elsewhere, in order of arrival, and then `done` on the loop.
using offload = std::function<void(std::function<void()> job, std::function<void()> done)>;

/// Hands what `job` returns to `done`.
template <class Job, class Done>
void compute(const offload& elsewhere, Job job, Done done) {
  auto result = std::make_shared<decltype(job())>();
  elsewhere([result, job = std::move(job)] { *result = job(); },
            [result, done = std::move(done)]() mutable { done(std::move(*result)); });
}

}  // namespace touchline::origin
