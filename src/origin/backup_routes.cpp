#include "origin/backup_routes.h"

#include "admin/numbers.h"
#include "admin/routes.h"
#include "util/bytes.h"
#include "util/json.h"

namespace touchline::origin {
namespace {

constexpr std::int64_t keys_per_page = 128;

}  // namespace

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
    send_blob(*hash, reply);
  } else {
    reply.problem(404, "There is no such route. Use 'touchline backup'.");
  }
  return true;
}

void backup_routes::send_keys(std::string_view folder, const http::request& request,
                              const http::response_handle& reply) {
  key_range page = key_range::under(std::string(folder) + "/");
  page.first = std::max(page.first, request.parameter("after").value_or("") + '\0');
  page.limit = keys_per_page;
  page.as_of =
      static_cast<revision>(admin::parse_number(request.parameter("revision").value_or("")).value_or(0));
  store_.run({.reads = {page}}, [this, reply, as_of = page.as_of](const outcome& result) {
    if (!result.answered()) {
      reply.problem(503, "etcd did not answer: " + result.error);
      return;
    }
    util::json keys = util::json::object();
    for (const key_value& entry : result.reads.at(0)) {
      keys[entry.key] = util::to_base64url(entry.value);
    }
    reply.json(200,
               util::dump({{"cluster", settings_.owner.cluster_id},
                           {"store", cluster::store_text(settings_.owner.store)},
                           {"revision", as_of == 0 ? result.at : as_of},
                           {"keys", std::move(keys)}}),
               http::no_store);
  });
}

void backup_routes::send_blob(std::string_view hash, const http::response_handle& reply) {
  blobs_.read(hash, [reply](const shared_bytes& bytes) {
    if (bytes) {
      reply.respond({.content_type = "application/octet-stream", .headers = http::no_store, .tail = bytes});
    } else {
      reply.problem(503, "This origin lacks that blob, and no other supplied it in time.");
    }
  });
}

}  // namespace touchline::origin
