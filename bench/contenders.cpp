#include "contenders.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <unistd.h>

#include <map>

#include "embedded/peer_configs.h"
#include "io/socket.h"
#include "util/files.h"

namespace touchline::bench {
namespace {

constexpr std::size_t viewers_a_port = 8000;

std::string installed(const std::string& program) {
  const auto path = ctl::find_program(program);
  if (!path) {
    throw std::runtime_error(program + " is missing: install h2o, nginx, libnginx-mod-http-lua and varnish");
  }
  return *path;
}

std::string write_config(const stage& on, std::string_view name,
                         const std::map<std::string, std::string>& values) {
  for (const auto& file : embedded::peer_configs()) {
    if (file.name == name) {
      util::write_file(on.path(name), absl::StrReplaceAll(std::string(file.bytes), values));
    }
  }
  return on.path(name);
}

struct nginx_tuning {
  std::string lock_timeout;  // of nginx's own cache lock, if that is used
  bool waking_lock = false;  // the one in nginx_hold.lua
  bool pinned = true;
  bool static_file = false;
  bool https = false;
  bool large_writes = false;
};

std::string lock_directives(const nginx_tuning& tuning) {
  if (tuning.waking_lock) {
    return R"(log_by_lua_block { require("nginx_hold").unlock() })";
  }
  return tuning.lock_timeout.empty()
             ? ""
             : fmt::format("proxy_cache_lock on; proxy_cache_lock_timeout {};", tuning.lock_timeout);
}

/// One worker for each of the server's cores.
std::string affinity_directive(const workload& load) {
  std::string directive = "worker_cpu_affinity";
  for (const int core : load.server_cores) {
    directive += " 1" + std::string(core, '0');
  }
  return directive + ";";
}

void start_nginx(const nginx_tuning& tuning, stage& on, std::size_t viewers) {
  // With no lock, a viewer may need a connection to a backend as well as its own.
  const bool unlocked = lock_directives(tuning).empty() && !tuning.static_file;
  const std::size_t workers = processes_for(on.load(), unlocked ? viewers * 2 : viewers * 5 / 4);
  if (tuning.https) {
    on.issue_certificate();
  }
  std::string backends;
  for (const std::string& address :
       tuning.static_file ? std::vector{on.start_file_writer()}
                          : on.start_backends(processes_for(on.load(), viewers), tuning.pinned)) {
    backends += fmt::format("server {} max_fails=0;\n", address);
  }
  std::string listeners;
  for (std::size_t port = 0; port <= viewers / viewers_a_port; ++port) {
    const std::string address = on.new_address();
    listeners += fmt::format("listen {} {} reuseport backlog=4096;\n", address, tuning.https ? "ssl" : "");
    on.add_edge(address);
  }
  const std::string segments = on.memory("segments");
  write_config(on, "nginx_hold.lua", {});
  const std::string config = write_config(
      on, "nginx.conf",
      {{"@SCRATCH@", on.path("")},
       {"@SEGMENTS@", segments},
       {"@CACHE@", on.memory("cache")},
       {"@WORKERS@", std::to_string(workers)},
       {"@AFFINITY@", tuning.pinned && can_pin(on.load(), workers) ? affinity_directive(on.load()) : ""},
       {"@CERTIFICATE@", tuning.https ? "ssl_certificate certificate.pem; ssl_certificate_key key.pem;" : ""},
       {"@RECORDS@", tuning.large_writes ? "ssl_buffer_size 256k;" : ""},
       {"@FILES@", std::to_string(file_limit())},
       {"@BACKENDS@", backends},
       {"@LISTENERS@", listeners},
       {"@HOLD@", tuning.waking_lock ? "wait_and_lock" : "wait"},
       {"@SOURCE@",
        tuning.static_file ? fmt::format("alias {}/$number.m4s;", segments) : "proxy_pass http://backends;"},
       {"@LOCK@", lock_directives(tuning)}});
  on.start({installed("nginx"), "-c", config});
}

/// Varnish is one process, so a large audience needs several to stay within the file limit.
void start_varnish(int rush_exponent, stage& on, std::size_t viewers) {
  std::string backends;
  std::string add_backends;
  for (const std::string& address : on.start_backends(on.load().server_cores.size(), true)) {
    const auto [host, port] = io::split_endpoint(address);
    backends += fmt::format("backend b{0} {{ .host = \"{1}\"; .port = \"{0}\"; }}\n", port, host);
    add_backends += fmt::format("compositors.add_backend(b{}, 1);\n", port);
  }
  const std::string config =
      write_config(on, "varnish.vcl", {{"@BACKENDS@", backends}, {"@ADD_BACKENDS@", add_backends}});
  const std::size_t instances = processes_for(on.load(), viewers * 5 / 4, true);
  // A miss that the backend holds takes two threads, one from each side; there are two pools.
  const std::size_t threads = std::min<std::size_t>(viewers / instances, 3000) + 200;
  for (std::size_t instance = 0; instance < instances; ++instance) {
    const std::string address = on.new_address();
    std::vector<std::string> argv{installed("varnishd"),
                                  "-F",
                                  "-j",
                                  "none",
                                  "-T",
                                  "none",
                                  "-a",
                                  address,
                                  "-f",
                                  config,
                                  "-s",
                                  "malloc,8g",
                                  "-n",
                                  on.path(fmt::format("varnish{}", instance))};
    for (const std::string& parameter : std::initializer_list<std::string>{
             fmt::format("rush_exponent={}", rush_exponent), "thread_pool_max=10000",
             fmt::format("thread_pool_min={}", threads), "thread_queue_limit=100000", "timeout_idle=60",
             "listen_depth=4096",
             "vsl_mask=-ReqHeader,-RespHeader,-BereqHeader,-BerespHeader,-ObjHeader,-Timestamp"}) {
      argv.insert(argv.end(), {"-p", parameter});
    }
    on.start(argv);
    on.add_edge(address);
  }
}

void start_h2o(std::string_view version, stage& on, std::size_t /*viewers*/) {
  on.issue_certificate();
  const std::string backend = on.start_file_writer();
  const std::string address = on.new_address();
  on.add_edge(address);
  const auto [host, port] = io::split_endpoint(address);
  on.start({installed("h2o"), "-c",
            write_config(on, "h2o.conf",
                         {{geteuid() == 0 ? "@USER@" : "user: @USER@", geteuid() == 0 ? "root" : ""},
                          {"@THREADS@", std::to_string(on.load().server_cores.size())},
                          {"@FILES@", std::to_string(file_limit())},
                          {"@HOST@", std::string(host)},
                          {"@PORT@", fmt::to_string(port)},
                          {"@SCRATCH@", on.path("")},
                          {"@VERSION@", fmt::format("maximum-version: {}", version)},
                          {"@SEGMENTS@", on.memory("segments")},
                          {"@BACKEND@", backend}})});
}

void start_lean(bool https, stage& on, std::size_t viewers) {
  std::vector<std::string> argv{on.load().programs / "touchline_bench_lean", "--feed", on.new_address()};
  on.add_origin(argv.back());
  if (https) {
    on.issue_certificate();
    argv.insert(argv.end(), {"--certificate", on.path("certificate.pem"), "--key", on.path("key.pem")});
  }
  argv.emplace_back("--listen");
  for (std::size_t threads = processes_for(on.load(), viewers * 21 / 20); threads > 0; --threads) {
    on.add_edge(argv.emplace_back(on.new_address()));
  }
  on.start(argv);
}

contender nginx(std::string tuning, const nginx_tuning& settings) {
  return {.name = "nginx",
          .tuning = std::move(tuning),
          .start = std::bind_front(start_nginx, settings),
          .https = settings.https};
}

}  // namespace

std::vector<contender> all_contenders() {
  return {
      {"touchline", "defaults"},
      {.name = "touchline", .tuning = "defaults", .https = true},
      {.name = "touchline_parts", .tuning = "defaults", .https = true, .in_parts = true},
      {"floor", "the lean server", std::bind_front(start_lean, false)},
      {.name = "floor",
       .tuning = "the lean server",
       .start = std::bind_front(start_lean, true),
       .https = true},
      {.name = "floor_parts",
       .tuning = "the lean server",
       .start = std::bind_front(start_lean, true),
       .https = true,
       .in_parts = true},
      nginx("waking lock", {.waking_lock = true}),
      nginx("waking lock, not pinned", {.waking_lock = true, .pinned = false}),
      nginx("no lock", {}),
      nginx("20 ms lock", {.lock_timeout = "20ms"}),
      nginx("100 ms lock", {.lock_timeout = "100ms"}),
      nginx("waking lock", {.waking_lock = true, .https = true}),
      nginx("waking lock, not pinned", {.waking_lock = true, .pinned = false, .https = true}),
      nginx("100 ms lock", {.lock_timeout = "100ms", .https = true}),
      {"varnish", "rush 3", std::bind_front(start_varnish, 3)},
      {"varnish", "rush 100", std::bind_front(start_varnish, 100)},
      {"nginx_static", "one file", std::bind_front(start_nginx, nginx_tuning{.static_file = true}), true},
      {"nginx_static", "one file",
       std::bind_front(start_nginx, nginx_tuning{.static_file = true, .https = true}), true, true},
      {"nginx_static", "one file, 256 KB writes",
       std::bind_front(start_nginx, nginx_tuning{.static_file = true, .https = true, .large_writes = true}),
       true, true},
      {"h2o", "one file, TLS 1.3", std::bind_front(start_h2o, "TLSv1.3"), true, true},
      {"h2o", "one file, TLS 1.2", std::bind_front(start_h2o, "TLSv1.2"), true, true},
  };
}

contender file_server(std::string name, const std::vector<std::string>& command, std::size_t processes) {
  const auto start = [command, processes](stage& on, std::size_t viewers) {
    on.start_file_writer();
    const std::size_t count = processes > 0 ? processes : processes_for(on.load(), viewers);
    for (std::size_t index = 0; index < count; ++index) {
      std::vector<std::string> argv = command;
      on.add_edge(argv.emplace_back(on.new_address()));
      argv.emplace_back(on.memory("segments"));
      on.start(argv, can_pin(on.load(), count) ? std::optional(index) : std::nullopt);
    }
  };
  return {std::move(name), "one file", start, true};
}

}  // namespace touchline::bench
