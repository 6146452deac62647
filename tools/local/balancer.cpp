#include "local/balancer.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/match.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <deque>
#include <list>
#include <random>
#include <thread>

#include "admin/numbers.h"
#include "admin/routes.h"
#include "cluster/config/host_certificates.h"
#include "http/http_client.h"
#include "http/http_server.h"
#include "util/followed_file.h"

namespace touchline::local {
namespace {

constexpr millis check_every_ms = 200;
constexpr millis check_timeout_ms = 1000;
constexpr millis answer_timeout_ms = 120'000;  // a failed check ends the wait sooner
constexpr std::size_t max_body_bytes = std::size_t{64} << 10;
constexpr std::size_t max_sessions_remembered = 100'000;

/// Each side of the balancer writes these for itself.
bool is_passed_on(std::string_view name) {
  constexpr auto own = std::to_array<std::string_view>(
      {"Host", "Connection", "Content-Length", "Transfer-Encoding", "Expect", "Date",
       "Access-Control-Allow-Origin", "Access-Control-Expose-Headers", "Touchline-Move"});
  return std::ranges::none_of(own, std::bind_front(http::same_ignoring_case, name));
}

/// The server undoes a request's Content-Encoding, but an answer is passed on as it came.
std::string lines_of(http::http_fields fields, std::string_view except = {}) {
  std::string lines;
  for (const auto& [name, value] : fields) {
    lines += is_passed_on(name) && !http::same_ignoring_case(name, except)
                 ? fmt::format("{}: {}\r\n", name, value)
                 : "";
  }
  return lines;
}

http::http_server_options server_options(const cluster::settings_file& file) {
  const io::endpoint own = http::endpoint_of(file.shared_url);
  const cluster::certificate_paths certificate = cluster::certificate_of(
      file, *std::ranges::find(file.nodes, cluster::process_role::edge, &cluster::node_section::role));
  return {.listen = own.host + ":" + own.port,
          .max_body_bytes = max_body_bytes,
          .certificate_file = certificate.certificate_file,
          .key_file = certificate.key_file,
          .certificate_use = {own.host, cluster::trusted_authority(file)}};
}

using authorities = std::function<std::shared_ptr<io::tls_client>()>;

authorities follow_authorities(const std::string& file) {
  const auto read = [](const std::filesystem::path& from) { return http::make_tls_client(from); };
  return file.empty() ? authorities([system = read("")] { return system; }) : util::follow(file, +read);
}

}  // namespace

class balancer::proxy {
 public:
  explicit proxy(const cluster::settings_file& file)
      : authorities_(follow_authorities(cluster::authorities_for_commands(file))),
        server_(loop_, server_options(file), std::bind_front(&proxy::take, this)) {
    for (const cluster::node_section& node : file.nodes) {
      if (node.role == cluster::process_role::edge) {
        check(edges_.emplace_back(loop_, file.url_of(node)));
      }
    }
    thread_ = std::jthread([this] { loop_.run(); });
  }
  ~proxy() { loop_.stop(); }

 private:
  struct backend {
    backend(io::loop& loop, std::string at) : url(std::move(at)), next_check(loop) {}

    std::string url;
    std::uint64_t weight = 1;                 // 0 unless it is ready
    std::shared_ptr<io::tls_client> trusted;  // by `checker`
    std::unique_ptr<http::http_connection> checker;
    util::timer next_check;
  };
  struct exchange {
    http::response_handle reply;
    http::method verb = http::method::get;
    std::string target;
    std::string source;  // the viewer's address
    std::string host;
    std::string headers;
    std::string body;
    std::string session;  // empty if the path names none
    std::vector<const backend*> tried;
    bool refused = false;  // by one of those, for want of room
    std::unique_ptr<http::http_connection> upstream;
  };
  using exchange_id = std::list<exchange>::iterator;

  void check(backend& edge) {
    if (!edge.checker || edge.trusted != authorities_()) {
      edge.trusted = authorities_();
      edge.checker =
          std::make_unique<http::http_connection>(loop_, edge.url, http::http_client_options{edge.trusted});
    }
    edge.checker->send({.target = "/readyz", .timeout_ms = check_timeout_ms}, [this, &edge](const auto& got) {
      edge.weight = got.status == 200
                        ? admin::parse_number(got.header("X-Load-Balancing-Endpoint-Weight")).value_or(1)
                        : 0;
      edge.next_check.once(check_every_ms, [this, &edge] { check(edge); });
      for (auto next = open_.begin(); got.status == 0 && next != open_.end();) {
        if (const auto held = next++; held->tried.back() == &edge) {
          finish(held, got);
        }
      }
    });
  }

  void take(const http::request& request, http::response_handle reply) {
    const admin::path_parts path = admin::split_path(request.path);
    const auto added = open_.insert(
        open_.end(),
        {.reply = reply,
         .verb = request.verb,
         .target = fmt::format("{}{}{}", request.path, request.query.empty() ? "" : "?", request.query),
         .source = fmt::to_string(fmt::join(std::span(request.peer.bytes).last(4), ".")),
         .host = std::string(request.header("Host")),
         .headers = lines_of(request.fields, "Content-Encoding"),
         .body = std::string(request.body),
         .session = std::string(path.size() >= 3 && path[1] == "s" ? path[2] : "")});
    forward(added);
  }

  /// The session's last edge while that is ready, or else another by weight. Null if none is left.
  /// If no edge passed its last check, any is tried: the checks may be out of date, and an edge that is not
  /// ready says why.
  const backend* choose(const exchange& asked) {
    const bool any_is_ready = std::ranges::any_of(edges_, &backend::weight);
    const auto weight_of = [&](const backend& edge) {
      const double weight = any_is_ready ? static_cast<double>(edge.weight) : 1;
      return std::ranges::count(asked.tried, &edge) == 0 ? weight : 0;
    };
    if (const auto last = sessions_.find(asked.session);
        last != sessions_.end() && weight_of(*last->second) > 0) {
      return last->second;
    }
    std::vector<double> weights;
    std::ranges::transform(edges_, std::back_inserter(weights), weight_of);
    return std::ranges::max(weights) == 0
               ? nullptr
               : &edges_[std::discrete_distribution<std::size_t>(weights.begin(), weights.end())(random_)];
  }

  /// False if every edge that may be tried has been.
  bool forward(exchange_id which) {
    const backend* edge = choose(*which);
    if (edge == nullptr) {
      return false;
    }
    if (sessions_.size() >= max_sessions_remembered) {
      sessions_.clear();
    }
    if (!which->session.empty()) {
      sessions_[which->session] = edge;
    }
    which->tried.push_back(edge);
    // After refusals, the last edge to be tried serves the player although it is full.
    if (which->refused && (which->tried.size() == max_tries || choose(*which) == nullptr)) {
      which->target += absl::StrContains(which->target, '?') ? "&hops=1" : "?hops=1";
    }
    // Every viewer is on this host, so the edge can be shown its own address, by which territories are
    // judged.
    which->upstream = std::make_unique<http::http_connection>(
        loop_, edge->url, http::http_client_options{edge->trusted, which->source});
    which->upstream->send({.verb = name_of(which->verb),
                           .target = which->target,
                           .headers = which->headers,
                           .body = which->body,
                           .timeout_ms = answer_timeout_ms,
                           .host = which->host},
                          std::bind_front(&proxy::finish, this, which));
    return true;
  }

  void finish(exchange_id which, const http::client_response& got) {
    // A write may have been done, so only its sender can tell whether to repeat it.
    const bool failed = got.status == 0 || got.status == 503;
    which->refused |= failed && !got.header("Touchline-Move").empty();
    const bool repeatable = which->verb == http::method::get && which->tried.size() < max_tries;
    if (!failed || !repeatable || !which->reply.open() || !forward(which)) {
      answer(which, got);
    }
  }

  void answer(exchange_id which, const http::client_response& got) {
    if (!got.header("Touchline-Move").empty()) {
      sessions_.erase(which->session);
    }
    if (got.status == 0) {
      which->reply.problem(503, fmt::format("The edge did not answer: {}. Ask again.", got.error));
    } else {
      which->reply.respond({.status = got.status, .headers = lines_of(got.fields), .body = got.body});
    }
    open_.erase(which);
  }

  static constexpr std::size_t max_tries = 4;

  io::loop loop_;
  authorities authorities_;
  http::http_server server_;
  std::deque<backend> edges_;
  std::list<exchange> open_;
  absl::flat_hash_map<std::string, const backend*> sessions_;
  std::mt19937 random_{std::random_device()()};
  std::jthread thread_;  // last, so that it ends first
};

std::string balancer_url(const cluster::settings_file& file) {
  const auto& first =
      *std::ranges::find(file.nodes, cluster::process_role::origin, &cluster::node_section::role);
  std::uint16_t last_port = 0;
  for (const cluster::node_section& node : file.nodes) {
    last_port = node.role == cluster::process_role::edge ? last_port : std::max(last_port, node.peer_port);
  }
  const std::string url = file.url_of(file.nodes.front());
  return fmt::format("{}://{}:{}", url.substr(0, url.find(':')), first.host, last_port + 1);
}

bool has_own_balancer(const cluster::settings_file& file) {
  const std::string newest = balancer_url(file);
  return std::ranges::any_of(file.nodes, [&](const cluster::node_section& node) {
    return node.role != cluster::process_role::edge &&
           file.shared_url == fmt::format("{}:{}", newest.substr(0, newest.rfind(':')), node.peer_port + 1);
  });
}

balancer::balancer(const cluster::settings_file& file) : proxy_(std::make_unique<proxy>(file)) {}

balancer::~balancer() = default;

}  // namespace touchline::local
