#include "stage.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include "cluster/config/certificates.h"
#include "ctl/stop_request.h"
#include "http/http_client.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::bench {
namespace {

constexpr std::size_t first_port = 10'500;
constexpr int start_attempts = 600;
constexpr double usable_share_of_files = 0.9;

void wait_for_listener(const std::string& address, const std::filesystem::path& logs) {
  for (int attempt = 0; attempt < start_attempts; ++attempt) {
    const http::fetched answer = http::fetch("http://" + address, {.target = "/healthz", .timeout_ms = 500});
    if (answer.status != 0 || answer.body != std::generic_category().message(ECONNREFUSED)) {
      return;
    }
    pause_for(50);
  }
  throw std::runtime_error(fmt::format("nothing listens on {}; see the logs in {}", address, logs.string()));
}

}  // namespace

stage::stage(const workload& load)
    : load_(load),
      folder_(load.scratch / "trial"),
      memory_("/dev/shm/touchline-bench-" + util::to_hex(util::random_bytes(4))),
      // A new address each time, so that no trial meets the closing connections of the last.
      // A certificate has to name it beforehand, though.
      host_(load.ca_file.empty()
                ? fmt::format("127.77.{}.{}", util::random_u64() % 256, 1 + util::random_u64() % 250)
                : "127.0.0.1") {
  std::filesystem::remove_all(folder_);
  std::filesystem::create_directories(folder_);
  std::filesystem::create_directories(memory("segments"));
  cluster_ = {.publisher_token = "unused", .operator_token = "unused", .member_secret = "unused"};
  cluster_.ca_file = load.ca_file;
  cluster_.sites.push_back({"s0"});
}

stage::~stage() {
  std::vector<ctl::child_process*> running;
  for (ctl::child_process& process : processes_) {
    running.push_back(&process);
  }
  ctl::stop_together(running, 20'000);
  std::error_code ignored;
  std::filesystem::remove_all(memory_, ignored);
}

std::string stage::new_address() {
  return addresses_.emplace_back(fmt::format("{}:{}", host_, first_port + addresses_.size()));
}

std::filesystem::path stage::start(const std::vector<std::string>& argv,
                                   std::optional<std::size_t> pinned_as) {
  return start_on(pinned_as ? std::vector{load_.server_cores.at(*pinned_as)} : load_.server_cores, argv);
}

std::filesystem::path stage::start_on(const std::vector<int>& cores, const std::vector<std::string>& argv) {
  auto log = path(
      fmt::format("{}-{}.log", std::filesystem::path(argv.at(0)).filename().string(), processes_.size()));
  processes_.emplace_back(ctl::child_options{.argv = argv, .log = log, .cores = cores});
  return log;
}

void stage::issue_certificate() {
  const cluster::certified_key authority = cluster::make_authority();
  const cluster::certified_key own = cluster::issue_certificate(authority, {host_});
  util::write_file(path("ca.pem"), authority.certificate);
  util::write_file(path("certificate.pem"), own.certificate);
  util::write_file(path("key.pem"), own.key);
  cluster_.ca_file = path("ca.pem");
}

std::vector<std::string> stage::start_backends(std::size_t count, bool pinned) {
  const std::string program = load_.programs / "touchline_bench_backend";
  std::vector<std::string> addresses;
  std::vector<std::string> origin{program, new_address(), "--folder", memory("segments")};
  for (std::size_t i = 0; i < count; ++i) {
    start({program, addresses.emplace_back(new_address())},
          pinned && can_pin(load_, count) ? std::optional(i) : std::nullopt);
    origin.insert(origin.end(), {"--forward", "http://" + addresses.back()});
  }
  start(origin);
  add_origin(origin[1]);
  return addresses;
}

std::string stage::start_file_writer() {
  std::string address = new_address();
  start_on(load_.viewer_cores,
           {load_.programs / "touchline_bench_backend", address, "--folder", memory("segments")});
  add_origin(address);
  return address;
}

void stage::add_origin(const std::string& address) {
  cluster_.nodes.push_back(
      {.name = "origin0", .role = ctl::process_role::origin, .url = "http://" + address});
}

void stage::add_edge(const std::string& address) {
  cluster_.nodes.push_back({.name = fmt::format("s0-m{}", edges()),
                            .site = "s0",
                            .url = (cluster_.ca_file.empty() ? "http://" : "https://") + address});
}

std::filesystem::path stage::describe() {
  for (const std::string& address : addresses_) {
    wait_for_listener(address, folder_);
  }
  ctl::write_cluster_file(path("cluster.json"), cluster_);
  return path("cluster.json");
}

void pause_for(millis duration_ms) {
  static const ctl::stop_request stop;
  if (stop.wait(duration_ms)) {
    throw std::runtime_error("interrupted");
  }
}

std::size_t file_limit() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  return std::min<std::size_t>(files.rlim_max, 100'000);
}

bool can_pin(const workload& load, std::size_t processes) {
  return processes == load.server_cores.size();
}

std::size_t processes_for(const workload& load, std::size_t files, bool fewest) {
  const std::size_t step = fewest ? 1 : load.server_cores.size();
  const auto files_a_step =
      static_cast<std::size_t>(static_cast<double>(file_limit() * step) * usable_share_of_files);
  return (files / files_a_step + 1) * step;
}

}  // namespace touchline::bench
