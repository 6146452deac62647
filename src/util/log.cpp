#include "util/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <chrono>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

namespace touchline::log {
namespace {

constexpr int lines_per_second = 20;

struct allowance {
  std::chrono::steady_clock::time_point since;
  int written = 0;
  int dropped = 0;
};

struct journal {
  journal() {
    logger.set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l",%v)", spdlog::pattern_time_type::utc);
  }
  std::mutex mutex;
  std::string node;
  std::map<std::string, allowance, std::less<>> allowances;
  spdlog::logger logger{"touchline", std::make_shared<spdlog::sinks::stderr_sink_st>()};
};

journal& the_journal() {
  static journal instance;
  return instance;
}

void write(spdlog::level::level_enum level, std::string_view event, std::initializer_list<field> fields) {
  journal& out = the_journal();
  const std::scoped_lock lock(out.mutex);
  allowance& left = out.allowances[std::string(event)];
  const auto now = std::chrono::steady_clock::now();
  if (now - left.since >= std::chrono::seconds(1)) {
    left.since = now;
    left.written = 0;
  }
  if (++left.written > lines_per_second) {
    ++left.dropped;
    return;
  }
  nlohmann::ordered_json line{{"node", out.node}, {"event", event}};
  for (const field& each : fields) {
    line[std::string(each.name)] = each.value;
  }
  if (left.dropped > 0) {
    line["lines_dropped"] = std::exchange(left.dropped, 0);
  }
  // The pattern opens the object.
  out.logger.log(level, line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace).substr(1));
}

}  // namespace

void set_node(std::string name) {
  const std::scoped_lock lock(the_journal().mutex);
  the_journal().node = std::move(name);
}

void info(std::string_view event, std::initializer_list<field> fields) {
  write(spdlog::level::info, event, fields);
}

void warn(std::string_view event, std::initializer_list<field> fields) {
  write(spdlog::level::warn, event, fields);
}

void error(std::string_view event, std::initializer_list<field> fields) {
  write(spdlog::level::err, event, fields);
}

}  // namespace touchline::log
