#include "origin/backup_routes.h"

#include <absl/strings/numbers.h>

#include "admin/numbers.h"
#include "admin/routes.h"
#include "origin/metadata/record_scan.h"
#include "util/bytes.h"
#include "util/json.h"

namespace touchline::origin {
namespace {

/// etcd keeps a revision for 30 s, so a distant caller must get all the keys in a few round trips.
constexpr std::size_t page_bytes = std::size_t{1} << 20;

void send_blob(const http::response_handle& reply, const shared_bytes& bytes) {
  if (bytes) {
    reply.respond({.content_type = "application/octet-stream", .headers = http::no_store, .tail = bytes});
  } else {
    reply.problem(503, "This origin lacks that blob, and no other supplied it in time.");
  }
}

std::optional<archive::item> archived_blob_at(const admin::path_parts& path) {
  if (path.size() != 6 || path[2] != "blobs") {
    return std::nullopt;
  }
  const auto match = admin::parse_number(path[3]);
  const auto page = admin::parse_number(path[4]);
  const auto hash = util::from_hex(path[5]);
  return match && page && hash ? std::optional(archive::item_at(*match, *page, *hash)) : std::nullopt;
}

}  // namespace

struct backup_routes::page {
  record_scan scan;
  http::response_handle reply;
  nlohmann::json keys = nlohmann::json::object();
  std::size_t bytes = 0;
};

bool backup_routes::handle(const http::request& request, const http::response_handle& reply) {
  if (!request.path.starts_with("/v1/backup")) {
    return false;
  }
  if (!admin::authorise(request, reply, settings_.secrets.operator_token, "operator")) {
    return true;
  }
  const admin::path_parts path = admin::split_path(request.path);
  const std::string_view kind = request.verb == http::method::get && path.size() == 4 ? path[2] : "";
  if (kind == "keys" && (path[3] == "feed" || path[3] == "map" || path[3] == "totals")) {
    send_keys(path[3], request, reply);
  } else if (const auto hash = kind == "blobs" ? util::from_hex(path[3]) : std::nullopt) {
    blobs_.read(*hash, std::bind_front(send_blob, reply));
  } else if (const auto blob = request.verb == http::method::get ? archived_blob_at(path) : std::nullopt) {
    archive_.read(
        *blob, [reply](archive::outcome /*result*/, const shared_bytes& bytes) { send_blob(reply, bytes); });
  } else if (cluster::page_id id = 0;
             kind == "revocations" && absl::SimpleHexAtoi(std::string(path[3]), &id)) {
    send_revocations(id, reply);
  } else {
    reply.problem(404, "There is no such route. Use 'touchline backup'.");
  }
  return true;
}

void backup_routes::send_keys(std::string_view folder, const http::request& request,
                              const http::response_handle& reply) {
  key_range range = key_range::under(std::string(folder) + "/");
  range.first = std::max(range.first, request.parameter("after").value_or("") + '\0');
  range.end = std::min(range.end, request.parameter("before").value_or(range.end));
  range.as_of =
      static_cast<revision>(admin::parse_number(request.parameter("revision").value_or("")).value_or(0));
  fill(std::make_shared<page>(page{.scan = record_scan(std::move(range)), .reply = reply}));
}

void backup_routes::fill(const std::shared_ptr<page>& reading) {
  if (reading->scan.finished() || reading->bytes >= page_bytes) {
    const nlohmann::json answer{{"cluster", settings_.owner.cluster_id},
                                {"store", cluster::store_text(settings_.owner.store)},
                                {"revision", reading->scan.next_read().as_of},
                                {"last", reading->scan.finished()},
                                {"keys", std::move(reading->keys)}};
    reading->reply.json(200, answer.dump(), http::no_store);
    return;
  }
  store_.run({.reads = {reading->scan.next_read()}}, [this, reading](const outcome& result) {
    if (!result.answered()) {
      reading->reply.problem(503, "etcd did not answer: " + result.error);
      return;
    }
    for (const key_value& entry : result.reads.at(0)) {
      reading->keys[entry.key] = util::to_base64url(entry.value);
      reading->bytes += entry.key.size() + entry.value.size();
    }
    reading->scan.advance(result.reads.at(0), result.at);
    fill(reading);
  });
}

void backup_routes::send_revocations(cluster::page_id id, const http::response_handle& reply) const {
  if (const shared_bytes bytes = revocations_.find(id)) {
    reply.json(200, util::dump({{"page", util::to_base64url(*bytes)}}), http::no_store);
  } else {
    reply.problem(503, "This origin lacks that page of revocations. Ask another.");
  }
}

}  // namespace touchline::origin
