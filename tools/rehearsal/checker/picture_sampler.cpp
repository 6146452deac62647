#include "rehearsal/checker/picture_sampler.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

namespace touchline::rehearsal {
namespace {

constexpr unsigned max_waiting_pictures = 4;
/// At the very lowest, a busy host would decode next to nothing.
constexpr int low_priority = 10;

}  // namespace

picture_sampler::picture_sampler(io::loop& owner, counters& results, const wire::plan& plan)
    : results_(results),
      workers_(plan.workers()),
      next_turn_(plan.worker_number()),
      thread_(owner, 1, "pictures") {
  thread_.run([] { setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), low_priority); }, [] {});
}

void picture_sampler::check(sampled_answer answer) {
  if (waiting_ >= max_waiting_pictures && !answer.is_ad()) {
    return;
  }
  ++waiting_;
  const bool whole = !answer.is_ad() && answer.number >= next_turn_;
  if (whole) {
    next_turn_ += ((answer.number - next_turn_) / workers_ + 1) * workers_;
  }
  const auto wrong = std::make_shared<std::optional<violation>>();
  std::string label = std::move(answer.label);
  thread_.run([answer = std::move(answer), wrong, whole] { *wrong = answer.check(whole); },
              [this, wrong, whole, label = std::move(label)] {
                --waiting_;
                results_.add(count::decoded);
                results_.add(count::decoded_whole, 0, whole ? 1 : 0);
                if (*wrong) {
                  results_.find((*wrong)->about,
                                [&] { return fmt::format("{}: {}", label, (*wrong)->detail); });
                }
              });
}

}  // namespace touchline::rehearsal
