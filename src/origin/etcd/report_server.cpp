#include "origin/etcd/report_server.h"

#include "util/json.h"

namespace touchline::origin {

// NOLINTNEXTLINE(modernize-avoid-c-arrays,misc-use-internal-linkage): the library's macro
NLOHMANN_JSON_SERIALIZE_ENUM(member_phase, {{member_phase::silent, "unknown"},
                                            {member_phase::unused, "unused"},
                                            {member_phase::founding, "founding"},
                                            {member_phase::emptied, "emptied"},
                                            {member_phase::doubtful, "doubtful"},
                                            {member_phase::intact, "intact"}})

std::optional<member_report> parse_report(std::string_view text) {
  try {
    const util::json report = util::json::parse(text);
    return member_report{.name = report.at("name"),
                         .phase = report.at("disk"),
                         .last = {report.at("term"), report.at("index")},
                         .founding_id = report.at("founding_id"),
                         .restored = report.value("restored", false),
                         .compared = report.value("compared", std::set<std::string>()),
                         .asking = report.value("asking", false)};
  } catch (const util::json::exception&) {
    return std::nullopt;
  }
}

report_server::report_server(const cluster::node_settings& settings, member_report first)
    : report_(std::move(first)),
      server_(loop_,
              {.listen = settings.listen,
               .certificate_file = settings.etcd.certificate_file,
               .key_file = settings.etcd.key_file,
               .http2 = true},
              std::bind_front(&report_server::handle, this)) {}

report_server::~report_server() {
  loop_.post([this] { loop_.stop(); });
}

void report_server::update(member_report report) {
  const std::scoped_lock hold(lock_);
  report_ = std::move(report);
}

void report_server::handle(const http::request& request, const http::response_handle& reply) {
  if (request.path != report_path) {
    reply.problem(503, "This etcd member waits for the others. Its log says why.");
    return;
  }
  const std::scoped_lock hold(lock_);
  reply.json(200, util::dump({{"name", report_.name},
                              {"disk", report_.phase},
                              {"term", report_.last.term},
                              {"index", report_.last.index},
                              {"founding_id", report_.founding_id},
                              {"restored", report_.restored},
                              {"compared", report_.compared},
                              {"asking", report_.asking}}));
}

}  // namespace touchline::origin
