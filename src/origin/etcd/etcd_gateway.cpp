#include "origin/etcd/etcd_gateway.h"

#include <algorithm>
#include <tuple>

#include "origin/etcd/etcd_wire.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

/// etcd gives up first, after 6 or 7 s.
constexpr millis request_timeout_ms = 10'000;
constexpr millis min_hedge_after_ms = 80;
constexpr millis max_hedge_after_ms = 1000;
constexpr millis avoid_damage_ms = 60'000;
constexpr std::size_t max_open_requests = 8;
constexpr std::size_t max_error_bytes = 200;
/// What a member tells its waiting reads as soon as it knows of a new leader.
constexpr std::string_view leader_changed = "etcdserver: leader changed";

outcome outcome_of(const http::client_response& response, const std::string& prefix) {
  if (response.status != 200) {
    return {.error = response.status == 0
                         ? std::string(response.error)
                         : fmt::format("{} {}", response.status, response.body.substr(0, max_error_bytes))};
  }
  const std::string_view refusal = response.header("grpc-message");
  return refusal.empty() ? decode_outcome(response.body, prefix)
                         : outcome{.error = std::string(refusal.substr(0, max_error_bytes))};
}

}  // namespace

struct etcd_gateway::call {
  explicit call(util::scheduler& clock) : pause(clock), deadline(clock) {}

  std::string body;
  quota member::* kind = nullptr;
  callback done;
  std::size_t attempts = 0;
  std::size_t failures = 0;
  const member* failed_at = nullptr;
  std::string error;  // of its last copy that failed
  util::timer pause;  // nothing is repeated until it ends
  util::timer deadline;
};

/// One copy of a call, at one member.
struct etcd_gateway::attempt {
  attempt(member& to, quota& charged, millis now_ms)
      : at(to), share(charged), retry(charged.retries), sent_ms(now_ms) {
    ++share.open;
  }
  attempt(const attempt&) = delete;
  attempt& operator=(const attempt&) = delete;
  ~attempt() { --share.open; }

  member& at;
  quota& share;
  rpc::retry_state retry;
  millis sent_ms;
};

etcd_gateway::etcd_gateway(io::loop& loop, const cluster::etcd_access& access,
                           http::http_client_options client)
    : loop_(loop), prefix_(access.prefix), http_(loop, std::move(client)) {
  if (access.endpoints.empty()) {
    throw std::runtime_error("an origin needs etcd: name its endpoints in the settings file");
  }
  preferred_ = &members_.emplace_back(loop, access.endpoints.front());
  set_endpoints(access.endpoints);
}

etcd_gateway::~etcd_gateway() = default;

void etcd_gateway::set_endpoints(const std::vector<std::string>& urls) {
  for (const std::string& url : urls) {
    if (std::ranges::count(members_, url, &member::url) == 0) {
      members_.emplace_back(loop_, url);
    }
  }
  for (member& each : members_) {
    each.retired = std::ranges::count(urls, each.url) == 0;
  }
  in_use_ = static_cast<std::size_t>(std::ranges::count(members_, false, &member::retired));
  preferred_ = preferred_->retired ? first_in_use() : preferred_;
}

etcd_gateway::member* etcd_gateway::first_in_use() {
  return &*std::ranges::find(members_, false, &member::retired);
}

void etcd_gateway::run(const transaction& work, callback done) {
  const std::uint64_t id = ++calls_made_;
  call& started = *(calls_[id] = std::make_unique<call>(loop_));
  started.body = encode_transaction(work, prefix_);
  started.kind = work.writes() || work.logged ? &member::writes : &member::reads;
  started.done = std::move(done);
  started.deadline.once(timings_.etcd_timeout_ms, [this, id, &started] {
    failures_.Increment();
    const std::string cause = started.error.empty() ? why_silent() : started.error;
    log::warn("etcd did not answer", {{"cause", cause}});
    finish(id, {.error = cause});
  });
  started.pause.once(hedge_after_ms(started), [this] { send_all_due(); });
  send_if_due(id, started);
}

std::string etcd_gateway::why_silent() const {
  std::string cause = "no member answered";
  for (const member& each : members_) {
    cause += each.down && !each.retired ? "; " + each.url + " is down" : "";
  }
  return cause;
}

void etcd_gateway::change_member() {
  const auto current = std::ranges::find(members_, preferred_, [](member& each) { return &each; });
  const auto next = std::ranges::find(current + 1, members_.end(), false, &member::retired);
  preferred_ = next == members_.end() ? first_in_use() : &*next;
  damage_seen_.once(avoid_damage_ms, [] {});
}

void etcd_gateway::own_member_answers() {
  if (timings_.rtt_ms > 0 && !damage_seen_.pending() && !members_.front().retired) {
    preferred_ = &members_.front();
  }
}

millis etcd_gateway::distance_ms(const call& pending) const {
  return pending.kind == &member::writes ? timings_.etcd_write_ms : timings_.etcd_read_ms;
}

millis etcd_gateway::hedge_after_ms(const call& pending) const {
  return distance_ms(pending) +
         std::clamp(static_cast<millis>(4 * usual_answer_ms_), min_hedge_after_ms, max_hedge_after_ms);
}

void etcd_gateway::send_all_due() {
  for (const auto& [id, pending] : calls_) {
    send_if_due(id, *pending);
  }
}

void etcd_gateway::send_if_due(std::uint64_t id, call& pending) {
  std::vector<const member*> asked;
  for (auto each = attempts_.lower_bound({id, 0}); each != attempts_.lower_bound({id + 1, 0}); ++each) {
    asked.push_back(&each->second->at);
  }
  if (asked.size() > in_use_ / 2) {  // if etcd works at all, so does one of a majority
    return;
  }
  for (member* to : candidates(pending, asked)) {
    const bool is_first = pending.attempts == 0 && (to == preferred_ || preferred_->down);
    if (!is_first && pending.pause.pending()) {
      return;
    }
    auto copy = std::make_unique<attempt>(*to, to->*pending.kind, loop_.now_ms());
    if (is_first || copy->retry.try_retry()) {
      send(id, pending, std::move(copy));
      return;
    }
  }
}

std::vector<etcd_gateway::member*> etcd_gateway::candidates(const call& pending,
                                                            const std::vector<const member*>& asked) {
  std::vector<member*> found;
  for (member& each : members_) {
    if (!each.down && !each.retired && (each.*pending.kind).open < max_open_requests &&
        std::ranges::count(asked, &each) == 0) {
      found.push_back(&each);
    }
  }
  std::ranges::stable_sort(found, {}, [&](const member* each) {
    return std::tuple(each == pending.failed_at, each != preferred_, each->reads.open + each->writes.open);
  });
  return found;
}

void etcd_gateway::send(std::uint64_t id, call& pending, std::unique_ptr<attempt> copy) {
  member& to = copy->at;
  repeats_.Increment(pending.attempts > 0 ? 1 : 0);
  const attempt_id which{id, pending.attempts++};
  attempts_[which] = std::move(copy);
  pending.pause.once(hedge_after_ms(pending), [this] { send_all_due(); });
  http_.send(to.url, transaction_request(pending.body, request_timeout_ms),
             [this, which, &to](const http::client_response& response) { on_response(which, to, response); });
}

void etcd_gateway::on_response(attempt_id which, member& from, const http::client_response& response) {
  outcome result = outcome_of(response, prefix_);
  if (const auto ended = attempts_.extract(which);
      ended && result.answered() && calls_.contains(which.first)) {
    const millis took_ms = loop_.now_ms() - ended.mapped()->sent_ms - distance_ms(*calls_.at(which.first));
    usual_answer_ms_ += (static_cast<double>(std::max<millis>(took_ms, 0)) - usual_answer_ms_) / 8;
  }
  // Until a member has started, its port is closed or gives the member's own reports.
  if (response.header("Content-Type").starts_with(grpc_content_type)) {
    from.down = false;
    from.redial.reset();
  } else {
    mark_down(from);
  }
  if (result.error.find(leader_changed) != std::string::npos) {
    forget_writes_at(from);
  }
  const auto found = calls_.find(which.first);
  if (found == calls_.end()) {
    send_all_due();
    return;
  }
  if (result.answered()) {
    // An answer to a first copy says nothing against a member that has been preferred since it was sent, nor
    // does any against one that has answered a later call.
    const auto kind = found->second->kind;
    const bool outran = which.second > 0 && (preferred_->*kind).newest_answered < which.first;
    if (!from.retired && (outran || preferred_->down)) {
      preferred_ = &from;
    }
    (from.*kind).newest_answered = std::max((from.*kind).newest_answered, which.first);
    note_term(result.term);
    finish(which.first, std::move(result));
  } else {
    found->second->error = from.url + ": " + result.error;
    if (result.corrupt) {
      corrupt_answers_.Increment();
      log::error("an etcd member's disk is corrupt: empty its data folder",
                 {{"cause", found->second->error}});
    }
    on_failure(*found->second, from);
  }
}

void etcd_gateway::on_failure(call& pending, const member& from) {
  pending.failed_at = &from;
  if (++pending.failures < in_use_) {
    pending.pause.stop();
  }
  send_all_due();
}

void etcd_gateway::mark_down(member& which) {
  if (!std::exchange(which.down, true)) {
    which.redial.retry([this, &which] {
      which.down = false;
      send_all_due();
    });
  }
}

void etcd_gateway::note_term(std::int64_t term) {
  if (const std::int64_t before = std::exchange(term_, term); before != term && before != 0) {
    std::ranges::for_each(members_, [this](const member& each) { forget_writes_at(each); });
  }
}

void etcd_gateway::forget_writes_at(const member& which) {
  std::erase_if(attempts_, [&which](const auto& each) { return &each.second->share == &which.writes; });
}

void etcd_gateway::finish(std::uint64_t id, outcome result) {
  const callback done = std::move(calls_.at(id)->done);
  calls_.erase(id);
  send_all_due();
  done(std::move(result));
}

}  // namespace touchline::origin
