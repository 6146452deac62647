#include "io/dialer.h"

#include <system_error>

#include "io/name_cache.h"

namespace touchline::io {
namespace {

void connect_and_report(const socket_address& to, const std::string& source_host,
                        const dialer::callback& done) {
  unique_fd socket = start_connect(to, source_host);
  const std::string failure = socket ? "" : std::generic_category().message(errno);
  done(std::move(socket), failure);
}

}  // namespace

void dialer::dial(loop& owner, const endpoint& to, const std::string& source_host, callback done) {
  cancel();
  if (const auto address = numeric_address(to)) {
    connect_and_report(*address, source_host, done);
    return;
  }
  if (const auto known = name_cache::shared().known(to); !known.empty()) {
    connect_and_report(known[skipped_ % known.size()], source_host, done);
    return;
  }
  pending_ = std::make_shared<callback>(std::move(done));
  const std::weak_ptr pending = pending_;
  const auto found = std::make_shared<std::vector<socket_address>>();
  owner.name_lookups().run(
      [pending, found, to] {
        if (!pending.expired()) {
          *found = name_cache::shared().find(to);
        }
      },
      [pending, found, to, source_host, skipped = skipped_] {
        const auto on_done = pending.lock();
        if (on_done && found->empty()) {
          (*on_done)({}, "no address is known for '" + to.host + "'");
        } else if (on_done) {
          connect_and_report((*found)[skipped % found->size()], source_host, *on_done);
        }
      });
}

}  // namespace touchline::io
