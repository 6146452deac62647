#include "rehearsal/coordinator/worker_server.h"

#include <algorithm>

namespace touchline::rehearsal {

worker_server::worker_server(io::loop& owner, const std::string& listen, std::string_view operator_token)
    : loop_(owner),
      incoming_(operator_token, message_cipher::direction::to_coordinator),
      outgoing_(operator_token, message_cipher::direction::to_worker),
      server_(owner, {.listen = listen, .max_body_bytes = std::size_t{32} << 20},
              std::bind_front(&worker_server::serve, this)) {}

void worker_server::serve(const http::request& request, http::response_handle response) {
  if (request.path == "/start") {
    response.json(200, std::to_string(matches_.front()->facts().start_ms()));
    return;
  }
  if (request.path == "/faults") {
    response.json(200, util::dump(announced_));
    return;
  }
  const std::optional<std::string> opened = incoming_.open(request.body);
  wire::report report;
  if (request.path != exchange_path || !opened || !report.ParseFromString(*opened)) {
    response.problem(
        401, "This port is for a rehearsal's workers. Start them with the coordinator's cluster file.");
    return;
  }
  wire::reply reply;
  reply.set_worker(report.worker());
  reply.set_serial(report.serial());
  reply.set_now_ms(loop_.wall_ms());
  if (report.version() != wire_version || report.match_index() >= matches_.size()) {
    reply.set_refusal("the coordinator is another release of touchline; use the same one everywhere");
  } else {
    matches_[report.match_index()]->handle_report(report, reply);
  }
  response.respond(
      {.content_type = "application/octet-stream", .body = outgoing_.seal(reply.SerializeAsString())});
}

void worker_server::broadcast(const wire::update& update) {
  for (worker_registry* match : matches_) {
    match->broadcast(update);
  }
}

audience_now worker_server::audience() const {
  // CPU and clock errors are those of whole processes, so the first match has them all.
  audience_now sum = matches_.front()->audience();
  for (std::size_t index = 1; index < matches_.size(); ++index) {
    const audience_now more = matches_[index]->audience();
    sum.viewers += more.viewers;
    std::ranges::transform(sum.by_node, more.by_node, sum.by_node.begin(), std::plus());
    std::ranges::transform(sum.by_site, more.by_site, sum.by_site.begin(), std::plus());
  }
  return sum;
}

}  // namespace touchline::rehearsal
