#include "local/delay_line.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <system_error>

#include "local/private_network.h"
#include "util/cores.h"

namespace touchline::local {
namespace {

using clock = shared_queue::clock;

/// Packets are taken in and let out this often, which costs less than waking for each.
constexpr std::chrono::microseconds tick(200);
constexpr int packets_per_turn = 64;
constexpr std::size_t max_lanes = 4;
constexpr std::size_t cores_per_lane = 4;

/// Loopback's addresses are all local, so the rules must come before the one that says so. "iif lo" selects
/// what this host sends, and not what comes back from the line.
std::string routing_commands(const std::vector<std::string>& selectors) {
  std::string commands = fmt::format(
      "link set {0} mtu 1500 txqueuelen 32767 up\n"
      "route add default dev {0} table 10\n"
      "rule add pref 20 lookup local\n"
      "rule del pref 0\n",
      delay_line::device);
  for (const std::string& each : selectors) {
    commands += fmt::format("rule add pref 10 {} iif lo lookup 10\n", each);
  }
  return commands;
}

void set_ipv4_option(std::string_view device, std::string_view name, int value) {
  const std::string path = fmt::format("/proc/sys/net/ipv4/conf/{}/{}", device, name);
  if (!(std::ofstream(path) << value << std::flush)) {
    throw std::runtime_error(path + " cannot be written");
  }
}

}  // namespace

/// One queue of the device. The kernel keeps each connection to one, so its packets stay in order.
class delay_line::lane {
 public:
  explicit lane(delay_line& line) : line_(line), fd_(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC)) {
    ifreq request{};
    std::string_view(device).copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR | IFF_MULTI_QUEUE;
    if (fd_ < 0 || ioctl(fd_, TUNSETIFF, &request) != 0 ||
        ioctl(fd_, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4) != 0) {
      const int error = errno;
      close(fd_);
      throw std::system_error(error, std::generic_category(), "/dev/net/tun cannot be used");
    }
  }
  lane(const lane&) = delete;
  lane& operator=(const lane&) = delete;
  ~lane() { close(fd_); }

  void run(const std::stop_token& stop) {
    // A network does not wait for the hosts' processors. Without the right to this, the lag shows it.
    setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), PRIO_MIN);
    while (!stop.stop_requested()) {
      const bool more_to_take = take_in();
      const bool more_to_let_out = let_out();
      if (!more_to_take && !more_to_let_out) {
        rest();
      }
    }
  }

 private:
  bool take_in() {
    for (int taken = 0; taken < packets_per_turn; ++taken) {
      const ssize_t size = read(fd_, buffer_.data(), buffer_.size());
      if (size <= 0) {
        return false;
      }
      if (tunnel_packet packet({buffer_.data(), static_cast<std::size_t>(size)}); packet.is_ipv4()) {
        hold(std::move(packet));
      }
    }
    return true;
  }

  void hold(tunnel_packet packet) {
    const packet_path path = line_.options_.path(packet.source(), packet.destination());
    clock::time_point leaves = clock::now();
    for (shared_queue* queue : {path.queued ? &line_.queue_ : nullptr, path.own_line}) {
      if (queue == nullptr) {
        continue;
      }
      const shared_queue::passage passed = queue->offer(packet.train(), leaves);
      if (passed.packets == 0) {
        return;
      }
      packet.keep_first(passed.packets);
      leaves = passed.leaves;
    }
    held_.emplace(leaves + path.delay, std::move(packet));
  }

  bool let_out() {
    const clock::time_point now = clock::now();
    for (int sent = 0; sent < packets_per_turn / 4; ++sent) {  // a write may cause several packets
      if (held_.empty() || held_.begin()->first > now) {
        return false;
      }
      const auto due = held_.extract(held_.begin());
      const std::int64_t lag_us = (now - due.key()) / std::chrono::microseconds(1);
      if (lag_us > line_.lag_us_) {
        line_.lag_us_ = lag_us;
      }
      std::ignore = write(fd_, due.mapped().bytes().data(), due.mapped().bytes().size());
    }
    return true;
  }

  void rest() const {
    constexpr int idle_ms = 50;
    if (pollfd input{.fd = fd_, .events = POLLIN}; held_.empty()) {
      poll(&input, 1, idle_ms);
    } else {
      std::this_thread::sleep_for(tick);
    }
  }

  delay_line& line_;
  int fd_;
  std::string buffer_ = std::string(tunnel_packet::max_bytes, '\0');
  std::multimap<clock::time_point, tunnel_packet> held_;
};

delay_line::delay_line(delay_line_options options, shared_queue& queue)
    : options_(std::move(options)), queue_(queue) {
  if (!in_private_network()) {
    throw std::logic_error("a delay line is made only in a private network");
  }
  const std::size_t lanes =
      std::clamp<std::size_t>(util::allowed_cores().size() / cores_per_lane, 1, max_lanes);
  while (threads_.size() < lanes) {
    threads_.emplace_back(
        [each = std::make_unique<lane>(*this)](const std::stop_token& stop) { each->run(stop); });
  }
  set_ipv4_option(device, "route_localnet", 1);
  set_ipv4_option(device, "accept_local", 1);
  set_ipv4_option(device, "rp_filter", 0);
  set_ipv4_option("all", "rp_filter", 0);
  if (const std::string problem = run_iproute("ip", routing_commands(options_.selectors)); !problem.empty()) {
    throw std::runtime_error(problem);
  }
}

double delay_line::cpu_s() {
  double sum = 0;
  for (std::jthread& thread : threads_) {
    clockid_t cpu_clock = 0;
    timespec used{};
    pthread_getcpuclockid(thread.native_handle(), &cpu_clock);
    std::ignore = clock_gettime(cpu_clock, &used);
    sum += static_cast<double>(used.tv_sec) + (static_cast<double>(used.tv_nsec) / 1e9);
  }
  return sum;
}

}  // namespace touchline::local
