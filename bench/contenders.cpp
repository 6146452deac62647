#include "contenders.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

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
    throw std::runtime_error(program + " is missing: install nginx, libnginx-mod-http-lua and varnish");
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
  bool holds = false;  // or else the backend does
  std::string lock;
  bool static_file = false;
};

void start_nginx(const nginx_tuning& tuning, stage& on, std::size_t viewers) {
  // With no lock, a viewer may need a connection to a backend as well as its own.
  const std::size_t files = tuning.lock.empty() && !tuning.static_file ? viewers * 2 : viewers * 5 / 4;
  std::string backends;
  for (const std::string& address :
       on.start_backends(tuning.static_file ? 1 : processes_for(on.load(), viewers))) {
    backends += fmt::format("server {} max_fails=0;\n", address);
  }
  std::string listeners;
  for (std::size_t port = 0; port <= viewers / viewers_a_port; ++port) {
    const std::string address = on.new_address();
    listeners += fmt::format("listen {} reuseport backlog=4096;\n", address);
    on.add_edge(address);
  }
  const std::string segments = on.memory("segments");
  write_config(on, "nginx_hold.lua", {});
  const std::string config = write_config(
      on, "nginx.conf",
      {{"@SCRATCH@", on.path("")},
       {"@SEGMENTS@", segments},
       {"@CACHE@", on.memory("cache")},
       {"@WORKERS@", std::to_string(processes_for(on.load(), files))},
       {"@FILES@", std::to_string(file_limit())},
       {"@BACKENDS@", backends},
       {"@LISTENERS@", listeners},
       {"@HOLD@", tuning.holds ? R"(access_by_lua_block { require("nginx_hold").wait() })" : ""},
       {"@SOURCE@",
        tuning.static_file ? fmt::format("alias {}/$number.m4s;", segments) : "proxy_pass http://backends;"},
       {"@LOCK@", tuning.lock.empty()
                      ? ""
                      : fmt::format("proxy_cache_lock on; proxy_cache_lock_timeout {};", tuning.lock)}});
  on.start({installed("nginx"), "-c", config});
}

/// Varnish is one process, so a large audience needs several to stay within the file limit.
void start_varnish(int rush_exponent, stage& on, std::size_t viewers) {
  std::string backends;
  std::string add_backends;
  for (const std::string& address : on.start_backends(on.load().server_cores.size())) {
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

contender nginx(std::string tuning, nginx_tuning settings) {
  return {"nginx", std::move(tuning), std::bind_front(start_nginx, std::move(settings))};
}

}  // namespace

std::vector<contender> all_contenders() {
  return {
      {"touchline", "defaults"},
      nginx("backend holds, lock on", {.lock = "5s"}),
      nginx("backend holds, lock off", {}),
      nginx("nginx holds, lock on", {.holds = true, .lock = "5s"}),
      nginx("nginx holds, lock off", {.holds = true}),
      nginx("nginx holds, lock 20 ms", {.holds = true, .lock = "20ms"}),
      nginx("nginx holds, lock 100 ms", {.holds = true, .lock = "100ms"}),
      {"varnish", "rush 3", std::bind_front(start_varnish, 3)},
      {"varnish", "rush 100", std::bind_front(start_varnish, 100)},
      {"nginx_static", "nginx holds, one file",
       std::bind_front(start_nginx, nginx_tuning{.holds = true, .static_file = true}), true},
  };
}

contender file_server(std::string name, const std::vector<std::string>& command, std::size_t processes) {
  const auto start = [command, processes](stage& on, std::size_t viewers) {
    on.start_backends(0);
    for (auto left = processes > 0 ? processes : processes_for(on.load(), viewers); left > 0; --left) {
      std::vector<std::string> argv = command;
      on.add_edge(argv.emplace_back(on.new_address()));
      argv.emplace_back(on.memory("segments"));
      on.start(argv);
    }
  };
  return {std::move(name), "one file", start, true};
}

}  // namespace touchline::bench
