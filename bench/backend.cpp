// What nginx and Varnish stand in front of: the product's own compositing call, behind HTTP.
//
// It takes the publisher's requests as an origin does, holds a request until its segment exists, and makes
// each composite once however often it is asked, so a cache is never charged for compositing twice.
// One process takes the feed and forwards it to the others, of which there is one a core.
#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>

#include "peer_feed.h"
#include "segment_folder.h"

namespace touchline::bench {
namespace {

constexpr std::size_t kept_segments = 8;

struct backend_options {
  std::string listen;
  std::vector<std::string> forward_to;
  std::string folder;
};

class backend {
 public:
  backend(io::loop& loop, backend_options options)
      : options_(std::move(options)),
        feed_(loop, options_.forward_to, std::bind_front(&backend::add, this)),
        server_(loop, {.listen = options_.listen, .max_body_bytes = peer_feed::max_segment_bytes},
                std::bind_front(&backend::handle, this)) {}

 private:
  struct segment {
    std::shared_ptr<overlay::compositor> composer;
    std::string headers;
    absl::flat_hash_map<combination, shared_bytes> made;
    std::vector<std::pair<combination, http::response_handle>> held;
  };

  void handle(const http::request& request, http::response_handle reply) {
    if (!request.path.starts_with(peer_prefix)) {
      feed_.take(request, reply);
      return;
    }
    const std::optional<peer_request> asked = parse_peer_path(request.path, feed_.match());
    if (!asked || asked->number + kept_segments < next_) {
      reply.problem(404,
                    "There is no such composite. Ask for a recent segment, with choices from the catalogue.");
      return;
    }
    segment& wanted = segments_[asked->number];
    if (wanted.composer) {
      answer(wanted, asked->choice, reply);
    } else {
      wanted.held.emplace_back(asked->choice, reply);
    }
  }

  void answer(segment& wanted, combination choice, http::response_handle reply) const {
    if (!options_.folder.empty()) {
      reply.respond({.headers = wanted.headers});
      return;
    }
    shared_bytes& made = wanted.made[choice];
    if (!made) {
      made = share(wanted.composer->composite(choice));
    }
    reply.respond({.content_type = "video/mp4", .headers = wanted.headers, .tail = made});
  }

  void add(peer_segment published) {
    const std::uint64_t number = published.sealed.number();
    segment& arrived = segments_[number];
    arrived.headers = fmt::format("Touchline-Arrived: {}\r\n", published.first_arrived_ms);
    arrived.composer = std::move(published.composer);
    if (!options_.folder.empty()) {
      add_segment_file(options_.folder, number, arrived.composer->composite({}));
      arrived.headers += fmt::format("X-Reproxy-URL: /files/{}.m4s\r\n", number);
    }
    for (const auto& [choice, reply] : std::exchange(arrived.held, {})) {
      answer(arrived, choice, reply);
    }
    next_ = std::max(next_, number + 1);
    std::erase_if(segments_, [this](const auto& entry) { return entry.first + kept_segments < next_; });
  }

  backend_options options_;
  peer_feed feed_;
  http::http_server server_;
  std::map<std::uint64_t, segment> segments_;
  std::uint64_t next_ = 0;
};

}  // namespace
}  // namespace touchline::bench

int main(int argc, char** argv) try {
  touchline::bench::backend_options options;
  CLI::App app("Composites segments for a cache to serve.");
  app.add_option("listen", options.listen, "host:port")->required();
  app.add_option("--forward", options.forward_to, "Other backends' URLs, to pass the feed to");
  app.add_option("--folder", options.folder,
                 "Where to put each segment's first combination, as a file. Answers then name it");
  CLI11_PARSE(app, argc, argv);
  touchline::io::loop loop;
  const touchline::bench::backend running(loop, options);
  loop.run();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
