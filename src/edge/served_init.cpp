#include "edge/served_init.h"

#include "manifest/presentation.h"
#include "media/cenc/encryption.h"

namespace touchline::edge {

void read_served_init(const edge_context& edge, const feed::match& match,
                      const std::optional<std::string>& hash, std::optional<model::content_key> key,
                      std::function<void(shared_bytes)> done) {
  auto serve = [&match, key = std::move(key), done = std::move(done)](shared_bytes init) {
    if (init) {
      init = manifest::served_init(match.info.choices(), std::move(init));
    }
    done(init && key ? share(media::cenc::protect_init(*init, *key)) : init);
  };
  if (!hash) {
    serve(match.newest_init);
  } else if (shared_bytes held = edge.feed.held(*hash)) {
    serve(std::move(held));
  } else {
    edge.feed.fetch(*hash, std::move(serve));
  }
}

}  // namespace touchline::edge
