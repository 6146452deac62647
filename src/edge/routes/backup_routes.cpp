#include "edge/routes/backup_routes.h"

#include "admin/numbers.h"
#include "admin/routes.h"
#include "model/match_freshness.h"
#include "util/bytes.h"
#include "util/json.h"

namespace touchline::edge {
namespace {

/// Small enough to read on the loop, since the copy has just been written and is in the page cache.
constexpr std::size_t piece_bytes = std::size_t{1} << 20;
constexpr millis unused_copy_life_ms = 30'000;

}  // namespace

bool backup_routes::handle(const http::request& request, const http::response_handle& reply) {
  if (!request.path.starts_with("/v1/backup")) {
    return false;
  }
  if (!admin::authorise(request, reply, settings_.secrets.operator_token, "operator")) {
    return true;
  }
  if (const std::optional<millis> heard_ms = feed_.confirmed_ms();
      !heard_ms || clock_.now_ms() - *heard_ms > max_dated_age_ms) {
    reply.problem(503, "This edge hears no origin, so it cannot tell whether that token has been retired.");
    return true;
  }
  const admin::path_parts path = admin::split_path(request.path);
  const auto offset = path.size() == 4 && path[2] == copy_id_ ? admin::parse_number(path[3]) : std::nullopt;
  if (request.verb == http::method::post && path.size() == 2) {
    make_copy(reply);
  } else if (request.verb == http::method::get && offset && copy_.is_open()) {
    send_piece(*offset, reply);
  } else {
    reply.problem(404,
                  "There is no such copy: it has expired, or another backup has replaced it. Start again.");
  }
  return true;
}

void backup_routes::make_copy(const http::response_handle& reply) {
  if (!sessions_.ready() || std::exchange(copying_, true)) {
    reply.problem(503, "This edge is catching up, or is making another copy. Try again.");
    return;
  }
  const std::filesystem::path file = settings_.data_dir / "backup.db";
  sessions_.copy_disk(file, [this, file, reply](const store::outcome& result) {
    copying_ = false;
    copy_ = std::ifstream(file, std::ios::binary | std::ios::ate);
    copy_id_ = util::to_hex(util::random_bytes(8));
    std::error_code ignored;
    std::filesystem::remove(file, ignored);
    keep_copy();
    if (result.state != store::health::good || !copy_) {
      reply.problem(503, "The copy could not be made: " + result.cause);
      return;
    }
    reply.json(201, util::dump({{"copy", copy_id_},
                                {"node", settings_.name},
                                {"bytes", static_cast<std::uint64_t>(copy_.tellg())},
                                {"store", cluster::store_text(settings_.owner.store)}}));
  });
}

void backup_routes::send_piece(std::uint64_t offset, const http::response_handle& reply) {
  keep_copy();
  std::string piece(piece_bytes, '\0');
  copy_.clear();
  copy_.seekg(static_cast<std::streamoff>(offset)).read(piece.data(), std::ssize(piece));
  piece.resize(static_cast<std::size_t>(copy_.gcount()));
  reply.respond({.content_type = "application/octet-stream", .headers = http::no_store, .body = piece});
}

void backup_routes::keep_copy() {
  expiry_.once(unused_copy_life_ms, [this] { copy_.close(); });
}

}  // namespace touchline::edge
