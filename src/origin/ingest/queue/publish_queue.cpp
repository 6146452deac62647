#include "origin/ingest/queue/publish_queue.h"

#include "cluster/origin_timings.h"

namespace touchline::origin {
namespace {

/// For each kind of lane, over all matches.
constexpr std::size_t max_waiting_requests = 1024;
constexpr std::size_t max_waiting_bytes = std::size_t{256} << 20;
constexpr millis max_timely_wait_ms = 400;
/// A few can be late for reasons of their own, such as a backlog.
constexpr std::size_t min_late_matches = 10;

std::vector<operation*> requests_behind(const std::deque<submission>& queue, const operation* first) {
  std::vector<operation*> requests;
  for (auto each = queue.rbegin(); each->request.get() != first; ++each) {
    requests.push_back(each->request.get());
  }
  std::ranges::reverse(requests);
  return requests;
}

}  // namespace

publish_queue::publish_queue(publishing_context context)
    : context_(std::move(context)), waker_(context_.clock), lateness_checks_(context_.clock) {
  lateness_checks_.every(max_timely_wait_ms / 4, [this] {
    if (many_are_late()) {
      context_.feed.note_overload();
    }
  });
  context_.feed.on_progress([this](const auto& /*matches*/) { wake(); });
}

void publish_queue::submit(submission job, operation::callback done) {
  load& waiting = loads_[job.queue];
  if (waiting.requests >= max_waiting_requests || waiting.bytes + job.bytes > max_waiting_bytes) {
    done({503, "Too many requests are waiting at this origin. Repeat this one later, or at another origin."});
    return;
  }
  ++waiting.requests;
  waiting.bytes += job.bytes;
  auto& queue = lanes_[{job.request->match_name(), job.queue}];
  job.request->begin(
      job.source.value_or(request_source{context_.clock.now_ms()}),
      job.timeout_ms + time_to_move_ms(job.bytes) + cluster::origin_timings(context_.view.map()).sealing_ms,
      [this] { wake(); }, std::bind_front(requests_behind, std::cref(queue), job.request.get()),
      std::move(done));
  queue.push_back(std::move(job));
  if (queue.size() > 1) {
    queue.back().request->look_ahead();
  }
  queue.front().request->advance();
  if (queue.front().request->stands_aside()) {
    wake();
  }
}

bool publish_queue::many_are_late() const {
  const millis late_ms = max_timely_wait_ms + cluster::origin_timings(context_.view.map()).sealing_ms;
  std::set<std::string_view> late_matches;
  for (const auto& [name, queue] : lanes_) {
    const millis held_ms = name.second == lane::events ? context_.feed.tracking_hold_ms() : 0;
    if ((name.second == lane::video || name.second == lane::events) && !queue.empty() &&
        queue.front().request->age_ms() > late_ms + held_ms && context_.feed.match(name.first) != nullptr) {
      late_matches.insert(name.first);
    }
    if (late_matches.size() >= min_late_matches) {
      return true;
    }
  }
  return false;
}

void publish_queue::wake() {
  if (!waker_.pending() && !lanes_.empty()) {
    waker_.once(0, [this] { advance_all(); });
  }
}

void publish_queue::advance_all() {
  for (auto& [name, queue] : lanes_) {
    for (std::size_t turn = 0; turn < queue.size();) {
      operation& request = *queue[turn].request;
      request.advance();
      if (request.answered()) {
        --loads_[name.second].requests;
        loads_[name.second].bytes -= queue[turn].bytes;
        queue.erase(queue.begin() + static_cast<std::ptrdiff_t>(turn));
      } else if (request.stands_aside()) {
        ++turn;
      } else {
        break;
      }
    }
  }
  std::erase_if(lanes_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace touchline::origin
