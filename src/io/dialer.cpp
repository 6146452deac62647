#include "io/dialer.h"

#include <system_error>

namespace touchline::io {
namespace {

void connect_and_tell(const socket_address& to, const std::string& source_host,
                      const dialer::callback& done) {
  unique_fd socket = start_connect(to, source_host);
  const std::string failure = socket ? "" : std::generic_category().message(errno);
  done(std::move(socket), failure);
}

}  // namespace

void dialer::dial(loop& owner, const endpoint& to, const std::string& source_host, callback done) {
  cancel();
  if (const auto address = numeric_address(to)) {
    connect_and_tell(*address, source_host, done);
    return;
  }
  pending_ = std::make_shared<callback>(std::move(done));
  const std::weak_ptr wanted = pending_;
  const auto found = std::make_shared<std::vector<socket_address>>();
  owner.name_lookups().run(
      [wanted, found, to] {
        if (!wanted.expired()) {
          *found = look_up(to);
        }
      },
      [wanted, found, to, source_host, skipped = skipped_] {
        const auto tell = wanted.lock();
        if (tell && found->empty()) {
          (*tell)({}, "no address is known for '" + to.host + "'");
        } else if (tell) {
          connect_and_tell((*found)[skipped % found->size()], source_host, *tell);
        }
      });
}

}  // namespace touchline::io
