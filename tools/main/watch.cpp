#include <fmt/format.h>

#include <csignal>
#include <fstream>

#include "ctl/operator_client.h"
#include "main/command.h"
#include "main/tool_summaries.h"
#include "player/viewer.h"
#include "util/bytes.h"
#include "util/json.h"

namespace touchline::cli {
namespace {

struct watch_options {
  std::filesystem::path cluster;
  std::string site;
  std::vector<std::string> edges;
  std::string token;
  std::string ca_file;
  http::http_client_options http;
  std::string match = "final";
  std::string language;
  std::string stats;
  std::string sponsor;
  std::string picture;
  std::uint64_t segments = 0;
  std::filesystem::path output;
};

/// Prints one line of JSON for each segment.
class console final : public player::viewer_observer {
 public:
  console(io::loop& owner, const watch_options& options, const http::http_client_options& http)
      : loop_(owner),
        options_(options),
        group_(owner, options.match, http),
        viewer_(group_, *this, player::player_kind::live),
        farewell_(owner) {
    if (!options.output.empty()) {
      output_.exceptions(std::ios::failbit | std::ios::badbit);
      output_.open(options.output, std::ios::binary | std::ios::app);  // emptied once there is video for it
    }
    viewer_.join(options.token, {options.language, options.stats, options.sponsor, options.picture});
  }

  /// Stops the loop once every impression is confirmed, or after a few seconds.
  void leave() {
    if (farewell_.pending()) {
      return;
    }
    viewer_.leave(true);
    farewell_.every(100, [this, give_up_ms = loop_.now_ms() + 5000] {
      if (viewer_.session().unconfirmed() == 0 || loop_.now_ms() > give_up_ms) {
        fmt::print(stderr, "{} segments watched, {} impressions confirmed\n", watched_, confirmed_);
        loop_.stop();
      }
    });
  }

  [[nodiscard]] const std::string& failure() const { return failure_; }

 private:
  std::string join_origin(unsigned attempt) override {
    return options_.edges[attempt % options_.edges.size()];
  }

  void joined(std::string_view session, std::string_view origin, segment_number /*next*/) override {
    fmt::print(stderr, "session {:?} at {}\n", session, origin);
  }

  /// Saves the segment, after its initialisation segment if that is a new one.
  void save(const player::delivery& response) {
    const std::string playlist =
        read(response.origin, fmt::format("live.m3u8?movable=1&from={0}&since={0}", response.number));
    if (playlist.find("#EXT-X-KEY:") != std::string::npos) {
      throw std::runtime_error("this match is encrypted, so a saved copy would not play; leave out --output");
    }
    if (!std::exchange(has_saved_, true) && std::filesystem::is_regular_file(options_.output)) {
      std::filesystem::resize_file(options_.output, 0);
    }
    constexpr std::string_view map_tag = "#EXT-X-MAP:URI=\"";
    if (const std::size_t tag_at = playlist.find(map_tag); tag_at != std::string::npos) {
      const std::size_t name_at = tag_at + map_tag.size();
      // This player keeps the top rendition, whose init is not listed while it is withdrawn.
      const bool withdrawn = playlist.find(fmt::format("\n{}.m4s?", response.number)) != std::string::npos;
      std::string name =
          withdrawn ? "init.mp4" : playlist.substr(name_at, playlist.find('"', name_at) - name_at);
      if (std::exchange(init_name_, name) != name) {
        std::string init = read(response.origin, name);
        output_ << (init == init_ ? "" : init);
        init_ = std::move(init);
      }
    }
    for (const player::segment_parts& each : response.pieces()) {
      output_ << each.base;
    }
    output_.flush();
  }

  std::string read(std::string_view origin, std::string_view name) {
    if (std::optional<std::string> body = try_read(origin, name)) {
      return std::move(*body);
    }
    throw std::runtime_error(fmt::format("no edge gave {}, so the saved video ends here", name));
  }

  std::optional<std::string> try_read(std::string_view origin, std::string_view name) {
    const std::string target = fmt::format("{}/{}", viewer_.session().path(), name);
    const player::routes& urls = viewer_.session().urls();
    for (std::size_t tried = 0; tried <= urls.count(); ++tried, origin = urls.after(origin)) {
      if (http::fetched answer = http::fetch(origin, {.target = target}, group_.http());
          answer.status == 200) {
        return std::move(answer.body);
      }
    }
    return std::nullopt;
  }

  void join_failed(int status, std::string_view detail) override {
    if (player::is_final_refusal(status) || status == 404) {
      failure_ = fmt::format("the join got {}: {}", status, detail);
      loop_.stop();
    } else {
      fmt::print(stderr, "the join failed and will be tried again: {}\n", detail);
    }
  }

  void delivered(const player::delivery& response) override {
    const auto overlay = response.parts ? util::parse_json(response.parts->descriptor) : std::nullopt;
    util::json line = {{"segment", response.number},
                       {"from", response.origin},
                       {"wait_ms", nullptr},
                       {"overlay", overlay.value_or(nullptr)}};
    if (response.arrived_ms && watched_ > 0) {
      line["wait_ms"] = response.received_ms - *response.arrived_ms;
    }
    fmt::print("{}\n", util::dump(line));
    if (output_.is_open() && response.parts) {
      save(response);
    }
    const bool unread = std::fflush(stdout) != 0;
    if (unread && errno == EPIPE) {
      std::clearerr(stdout);  // `head` has seen enough
    }
    if (++watched_ == options_.segments || unread) {
      leave();
    }
  }

  void undelivered(segment_number number, int status, std::string_view origin) override {
    if (status == 410) {
      const auto listed = player::read_playlist(try_read(origin, "live.m3u8?movable=1").value_or(""));
      if (listed && !listed->ended && listed->end > number + 1) {
        fmt::print(stderr, "segment {} is too old, so the video goes on from {}\n", number, listed->end - 1);
        viewer_.skip_to(listed->end - 1);
      } else {
        fmt::print(stderr, "segment {} is past the end of the match, or too old\n", number);
        leave();
      }
    } else if (player::is_final_refusal(status)) {
      failure_ = fmt::format("segment {} got {}: the session has been ended or revoked", number, status);
      loop_.stop();
    } else if (status != 204) {
      fmt::print(stderr, "segment {}: {} gave {}\n", number, origin,
                 status == 0 ? "no answer" : std::to_string(status));
    }
  }

  void confirmed(segment_number /*number*/) override { ++confirmed_; }

  io::loop& loop_;
  const watch_options& options_;
  player::viewer_group group_;
  player::viewer viewer_;
  util::timer farewell_;
  std::ofstream output_;
  bool has_saved_ = false;
  std::string init_name_;
  std::string init_;  // the last one saved
  std::string failure_;
  std::uint64_t watched_ = 0;
  std::uint64_t confirmed_ = 0;
};

void find_edges(watch_options& options) {
  if (options.edges.empty() && !options.cluster.empty()) {
    const ctl::cluster_file file = ctl::read_cluster_file(options.cluster);
    for (const std::string& name :
         options.site.empty() ? file.names(ctl::process_role::edge) : file.machines_of(options.site)) {
      options.edges.push_back(file.node(name).url);
    }
    options.token =
        ctl::mint_member_token(file.member_secret, "watcher-" + util::to_hex(util::random_bytes(8)));
    options.http = ctl::client_options_for(file);
  }
  for (std::string& edge : options.edges) {
    edge = http::split_url(edge).origin;
  }
  if (options.edges.empty() || std::ranges::count(options.edges, "") > 0) {
    throw std::runtime_error(
        "no edge to join at; give --cluster (and a --site that it has), or --edge http://HOST:PORT");
  }
}

util::json read_match(const watch_options& options, std::string_view suffix,
                      const http::http_client_options& http) {
  const std::string target = fmt::format("/v1/matches/{}{}", options.match, suffix);
  const std::string header = fmt::format("Authorization: Bearer {}\r\n", options.token);
  http::fetched response;
  for (const std::string& edge : options.edges) {
    response = http::fetch(edge, {.target = target, .headers = header}, http);
    if (response.status != 0 && response.status != 503) {
      break;
    }
  }
  if (response.status != 200) {
    throw std::runtime_error(
        fmt::format("the match {:?} cannot be watched: {}", options.match, response.body));
  }
  return util::json::parse(response.body);
}

/// What was not chosen is the first of the catalogue that the token allows.
void fill_choices(watch_options& options, const http::http_client_options& http) {
  util::json catalogue = read_match(options, "", http);
  const util::json sponsors = read_match(options, "/sponsors", http);
  catalogue["sponsors"] = sponsors.value("none_allowed", false)
                              ? util::json::array({""})
                              : sponsors.value("allowed", catalogue.at("sponsors"));
  for (const auto& [choice, list] : {std::pair{&options.language, "languages"},
                                     {&options.stats, "stats"},
                                     {&options.sponsor, "sponsors"}}) {
    if (catalogue.at(list).empty()) {
      throw std::runtime_error(
          fmt::format("the match {:?} has no {} that this token allows", options.match, list));
    }
    *choice = choice->empty() ? catalogue.at(list).at(0).get<std::string>() : *choice;
  }
}

int run(watch_options options) {
  find_edges(options);
  if (!options.ca_file.empty()) {
    options.http.tls = http::make_tls_client(options.ca_file);
  }
  fill_choices(options, options.http);
  io::loop loop;
  console screen(loop, options, options.http);
  for (const int signal : {SIGINT, SIGTERM}) {
    loop.on_signal(signal, [&] { screen.leave(); });
  }
  loop.run();
  if (!screen.failure().empty()) {
    throw std::runtime_error(screen.failure());
  }
  return 0;
}

action declare_watch(CLI::App& app) {
  auto options = std::make_shared<watch_options>();
  app.add_option("--cluster", options->cluster, "The cluster's cluster.json, or the folder that holds it")
      ->envname("TOUCHLINE_CLUSTER");
  app.add_option("--site", options->site, "Join at this site of it (the first)");
  auto* token = app.add_option("--token", options->token, "A member's token, for --edge")
                    ->envname("TOUCHLINE_MEMBER_TOKEN");
  app.add_option("--edge", options->edges, "Join at these URLs instead")->delimiter(',')->needs(token);
  app.add_option("--ca-file", options->ca_file, "Trust this authority for HTTPS")->check(CLI::ExistingFile);
  app.add_option("--match", options->match, "The match (final)");
  app.add_option("--language", options->language, "The language (the catalogue's first)");
  app.add_option("--stats", options->stats, "The stats layer (the catalogue's first)");
  app.add_option("--sponsor", options->sponsor, "The sponsor (the catalogue's first)");
  app.add_option("--picture", options->picture, "cards, moments or clean (the catalogue's first)");
  app.add_option("--segments", options->segments, "Leave after this many (at the end of the match)");
  app.add_option("--output", options->output, "Save the video here");
  app.footer(R"(Examples:
  touchline watch --cluster /tmp/touchline --language es --stats radar
  touchline watch --edge http://edge.example:8100 --token "$TOKEN" --segments 30 --output minute.mp4)");
  return [options] { return run(*options); };
}

const command watch("watch", watch_summary, declare_watch);

}  // namespace
}  // namespace touchline::cli
