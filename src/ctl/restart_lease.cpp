#include "ctl/restart_lease.h"

#include <fmt/format.h>

#include <condition_variable>

#include "ctl/operator_client.h"

namespace touchline::ctl {
namespace {

constexpr const char* route = "/v1/restart";
constexpr std::chrono::seconds lease_renewal_period{1};
constexpr std::chrono::milliseconds lease_poll_period{250};

}  // namespace

restart_lease::restart_lease(const cluster_file& cluster, options chosen)
    : origins_(origins_of(cluster)), options_(std::move(chosen)) {
  confirm();
  renewer_ = std::jthread(std::bind_front(&restart_lease::renew_until, this));
}

restart_lease::~restart_lease() {
  renewer_ = {};
  try {
    if (acquired_) {
      write("");
    }
  } catch (const std::exception&) {
    options_.report("the origins were not told of the end, so a restart from elsewhere will wait a while");
  }
}

void restart_lease::confirm() {
  const std::scoped_lock held(lock_);
  if (!acquired_) {
    acquire();
  } else if (!write(options_.holder)) {
    throw std::runtime_error(
        "another 'touchline restart' took over while this one could not reach the origins");
  }
}

void restart_lease::acquire() {
  util::json lease = request_cluster(origins_, "GET", route);
  const auto is_anothers = [&] {
    const std::string holder = lease.at("holder");
    return !holder.empty() && holder != options_.holder;
  };
  if (is_anothers()) {
    options_.report("checking whether an earlier restart still runs");
    const auto lapsed = std::chrono::steady_clock::now() + options_.lapses_after;
    const util::json first_seen = lease.at("version");
    while (lease.at("version") == first_seen && std::chrono::steady_clock::now() < lapsed) {
      std::this_thread::sleep_for(lease_poll_period);
      lease = request_cluster(origins_, "GET", route);
    }
    if (is_anothers() && lease.at("version") != first_seen) {
      throw std::runtime_error(fmt::format("another 'touchline restart' is running, from {}; wait for it",
                                           lease.at("holder").get<std::string>()));
    }
  }
  version_ = lease.at("version");
  acquired_ = write(options_.holder);
  if (!acquired_) {
    throw std::runtime_error("another 'touchline restart' has just begun; wait for it");
  }
}

void restart_lease::renew_until(const std::stop_token& stop) {
  std::condition_variable_any stopped;
  std::unique_lock held(lock_);
  while (!stopped.wait_for(held, stop, lease_renewal_period, [&] { return stop.stop_requested(); })) {
    try {
      if (acquired_) {
        write(options_.holder);
      }
    } catch (const std::exception&) {
      continue;  // the origins are being restarted, and confirm() decides
    }
  }
}

bool restart_lease::write(const std::string& holder) {
  for (;;) {
    const util::json lease =
        request_cluster(origins_, "PUT", fmt::format("{}?after={}", route, version_), holder);
    const bool written = lease.at("written");
    if (!written && lease.at("holder") != options_.holder) {
      return false;
    }
    version_ = lease.at("version");  // perhaps of an earlier write, whose answer was lost
    if (written) {
      return true;
    }
  }
}

}  // namespace touchline::ctl
