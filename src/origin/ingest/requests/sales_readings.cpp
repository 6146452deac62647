#include "origin/ingest/requests/sales_readings.h"

#include "origin/ingest/requests/head_reading.h"
#include "overlay/input/packages.h"

namespace touchline::origin {
namespace {

util::json packages_json(const video_head& head) {
  util::json listed = util::json::object();
  for (const model::sponsor& record : head.info().choices().sponsor_records()) {
    if (record.has_package() && !record.withdrawn()) {
      listed[record.name()] = overlay::package_json(head.info().choices(), record.package());
    }
  }
  return {{"packages", listed}};
}

util::json periods_json(const video_head& head) {
  util::json listed = util::json::array();
  period_start current;  // what comes before the first has no name
  const auto end_at = [&](segment_number end, std::uint64_t played_ms) {
    if (end > current.first()) {
      listed.push_back({{"period", current.name().empty() ? util::json() : util::json(current.name())},
                        {"first", current.first()},
                        {"segments", end - current.first()},
                        {"duration_ms", played_ms - current.played_ms()}});
    }
  };
  for (const period_start& next : head.periods()) {
    end_at(next.first(), next.played_ms());
    current = next;
  }
  end_at(head.next(), head.previous().played_ms() + head.previous().duration_ms());
  return {{"periods", listed}, {"match_id", head.info().id()}};
}

}  // namespace

submission read_packages(const publish_queue& at, std::string match) {
  return read_head(at, std::move(match), packages_json);
}

submission read_periods(const publish_queue& at, std::string match) {
  return read_head(at, std::move(match), periods_json);
}

}  // namespace touchline::origin
