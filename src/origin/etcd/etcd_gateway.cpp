#include "origin/etcd/etcd_gateway.h"

#include "origin/etcd/etcd_wire.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

constexpr millis timeout_ms = 2000;
/// Attempts come quickly for as long as an election takes, and then slowly, to spare an etcd that is busy.
constexpr std::size_t quick_attempts = 9;
constexpr millis quick_gap_ms = 80;
constexpr millis slow_gap_ms = 300;
/// Each attempt holds a connection until it is answered or times out.
constexpr std::size_t max_in_flight_per_member = 128;
constexpr std::size_t max_error_bytes = 200;
constexpr std::string_view json_header = "Content-Type: application/json\r\n";

}  // namespace

struct etcd_gateway::call {
  explicit call(util::scheduler& clock) : next_attempt(clock), deadline(clock) {}

  std::string body;
  callback done;
  std::size_t first_member = 0;
  std::size_t attempts = 0;
  std::string last_error = "no member answered";
  util::timer next_attempt;
  util::timer deadline;
};

etcd_gateway::etcd_gateway(io::loop& loop, const cluster::etcd_access& access,
                           http::http_client_options client)
    : loop_(loop), prefix_(access.prefix), http_(loop, std::move(client)) {
  for (const std::string& url : access.endpoints) {
    members_.push_back({.url = url});
  }
  if (members_.empty()) {
    throw std::runtime_error("an origin needs etcd: name its endpoints in the settings file");
  }
}

etcd_gateway::~etcd_gateway() = default;

void etcd_gateway::run(const transaction& work, callback done) {
  const std::uint64_t id = ++calls_made_;
  call& started = *(calls_[id] = std::make_unique<call>(loop_));
  started.body = encode_transaction(work, prefix_);
  started.done = std::move(done);
  started.first_member = preferred_;
  started.deadline.once(timeout_ms, [this, id] {
    failures_.Increment();
    const std::string& cause = calls_.at(id)->last_error;
    log::warn("etcd did not answer", {{"cause", cause}});
    finish(id, {.error = cause});
  });
  attempt(id);
}

void etcd_gateway::attempt(std::uint64_t id) {
  call& pending = *calls_.at(id);
  repeats_.Increment(pending.attempts > 0 ? 1 : 0);
  const std::size_t to = (pending.first_member + pending.attempts++) % members_.size();
  pending.next_attempt.once(pending.attempts < quick_attempts ? quick_gap_ms : slow_gap_ms,
                            [this, id] { attempt(id); });
  if (members_[to].in_flight >= max_in_flight_per_member) {
    return;
  }
  ++members_[to].in_flight;
  http_.send(members_[to].url,
             {.verb = "POST",
              .target = "/v3/kv/txn",
              .headers = json_header,
              .body = pending.body,
              .timeout_ms = timeout_ms},
             [this, id, to](const http::client_response& response) { on_response(id, to, response); });
}

void etcd_gateway::on_response(std::uint64_t id, std::size_t from, const http::client_response& response) {
  --members_[from].in_flight;
  const auto found = calls_.find(id);
  if (found == calls_.end()) {
    return;
  }
  outcome result =
      response.status == 200
          ? decode_outcome(response.body, prefix_)
          : outcome{.error = std::string(response.status == 0 ? response.error
                                                              : response.body.substr(0, max_error_bytes))};
  if (response.status == 200 && result.answered()) {
    preferred_ = from;
    finish(id, std::move(result));
    return;
  }
  call& pending = *found->second;
  pending.last_error = members_[from].url + ": " + result.error;
  if (pending.attempts < members_.size()) {
    attempt(id);
  }
}

void etcd_gateway::finish(std::uint64_t id, outcome result) {
  const callback done = std::move(calls_.at(id)->done);
  calls_.erase(id);
  done(std::move(result));
}

}  // namespace touchline::origin
