// What nginx and Varnish stand in front of: the product's own compositing call, behind HTTP.
//
// It takes the publisher's requests as an origin does, holds a request until its segment exists, and makes
// each composite once however often it is asked, so a cache is never charged for compositing twice.
// One process takes the feed and forwards it to the others, of which there is one a core.
#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <filesystem>
#include <map>

#include "admin/numbers.h"
#include "http/http_client.h"
#include "http/http_server.h"
#include "overlay/compositor.h"
#include "overlay/input/catalogue.h"
#include "overlay/match/match_tracker.h"
#include "segment_folder.h"
#include "util/memory.h"

namespace touchline::bench {
namespace {

constexpr std::size_t kept_segments = 8;

struct backend_options {
  std::string listen;
  std::vector<std::string> forward_to;
  std::string folder;
};

std::optional<std::uint16_t> index_in(const google::protobuf::RepeatedPtrField<std::string>& list,
                                      const std::string& entry) {
  const auto found = std::find(list.begin(), list.end(), entry);
  return found == list.end() ? std::nullopt : std::optional<std::uint16_t>(found - list.begin());
}

class backend {
 public:
  backend(io::loop& loop, backend_options options)
      : loop_(loop),
        options_(std::move(options)),
        others_(loop),
        server_(loop, {.listen = options_.listen, .max_body_bytes = std::size_t{8} << 20},
                std::bind_front(&backend::handle, this)) {}

 private:
  struct segment {
    std::unique_ptr<overlay::compositor> composer;
    std::string headers;
    absl::flat_hash_map<combination, shared_bytes> made;
    std::vector<std::pair<combination, http::response_handle>> held;
  };

  void handle(const http::request& request, http::response_handle reply) {
    const std::vector<std::string> path = absl::StrSplit(std::string(request.path), '/', absl::SkipEmpty());
    if (path.size() == 7 && path[1] == "peer") {
      get(path, reply);
    } else if (request.verb != http::method::put) {
      reply.json(200, "{}");  // a peer's overlays need show no events
    } else if (path.size() == 3) {
      match_.set_name(path[2]);
      *match_.mutable_choices() = overlay::parse_catalogue(request.body).choices;
      forward(request, "");
      reply.json(201, "{}");
    } else {
      put_segment(admin::parse_number(path.back()).value(), request);
      reply.json(201, "{}");
    }
  }

  /// /v1/peer/MATCH/LANGUAGE/STATS/SPONSOR/N.m4s
  void get(const std::vector<std::string>& path, http::response_handle reply) {
    const auto language = index_in(match_.choices().languages(), path[3]);
    const auto stats = index_in(match_.choices().stats(), path[4]);
    const auto sponsor = index_in(match_.choices().sponsors(), path[5]);
    const auto number = admin::parse_number(std::filesystem::path(path[6]).stem().string());
    if (!language || !stats || !sponsor || !number || *number + kept_segments < next_) {
      reply.problem(404,
                    "There is no such composite. Ask for a recent segment, with choices from the catalogue.");
      return;
    }
    segment& wanted = segments_[*number];
    const combination choice{*language, *stats, *sponsor};
    if (wanted.composer) {
      answer(wanted, choice, reply);
    } else {
      wanted.held.emplace_back(choice, reply);
    }
  }

  static void answer(segment& wanted, combination choice, http::response_handle reply) {
    shared_bytes& made = wanted.made[choice];
    if (!made) {
      made = share(wanted.composer->composite(choice));
    }
    reply.respond({.content_type = "video/mp4", .headers = wanted.headers, .tail = made});
  }

  void put_segment(std::uint64_t number, const http::request& request) {
    const auto time_ms = admin::parse_number(request.header("Touchline-Time")).value();
    const auto arrived_ms =
        admin::parse_number(request.header("Touchline-Arrived")).value_or(loop_.wall_ms());
    segment& arrived = segments_[number];
    arrived.headers = fmt::format("Touchline-Arrived: {}\r\n", arrived_ms);
    forward(request, fmt::format("{}Touchline-Time: {}\r\n", arrived.headers, time_ms));

    model::seal sealed;
    sealed.set_number(number);
    sealed.set_time_ms(static_cast<millis>(time_ms));
    sealed.set_figures(overlay::match_tracker().figures(0));
    sealed.set_duration_ms(segment_period_ms);
    sealed.set_timescale(1000);
    sealed.set_media_time(time_ms);
    arrived.composer =
        std::make_unique<overlay::compositor>(match_, sealed, share(std::string(request.body)));
    if (!options_.folder.empty()) {
      add_segment_file(options_.folder, number, arrived.composer->composite({}));
    }
    for (const auto& [choice, reply] : std::exchange(arrived.held, {})) {
      answer(arrived, choice, reply);
    }
    next_ = std::max(next_, number + 1);
    std::erase_if(segments_, [this](const auto& entry) { return entry.first + kept_segments < next_; });
  }

  void forward(const http::request& request, std::string_view headers) {
    for (const std::string& origin : options_.forward_to) {
      others_.send(origin, {.verb = "PUT", .target = request.path, .headers = headers, .body = request.body},
                   [](const http::client_response&) {});
    }
  }

  io::loop& loop_;
  backend_options options_;
  http::http_client others_;
  http::http_server server_;
  model::match_info match_;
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
  app.add_option("--folder", options.folder, "Where to put each segment's first combination, as a file");
  CLI11_PARSE(app, argc, argv);
  touchline::util::keep_freed_memory();
  touchline::io::loop loop;
  const touchline::bench::backend running(loop, options);
  loop.run();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
