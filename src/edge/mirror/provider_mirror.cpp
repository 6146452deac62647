#include "edge/mirror/provider_mirror.h"

namespace touchline::edge {

provider_mirror::provider_mirror(util::scheduler& clock, util::mailbox& inbox, auth::jwks_cache& source,
                                 std::uint32_t loops)
    : source_(source.address()), max_waiting_(max_waiting / loops), self_(clock, inbox, *this) {
  adopt(source.document(), source.failure());
  source.watch([&source, back = self_.address()] {
    back.post([document = source.document(), failure = source.failure()](provider_mirror& own) {
      own.adopt(document, failure);
    });
  });
}

void provider_mirror::adopt(const std::string& document, std::string failure) {
  keys_ = auth::parse_key_set(document).value_or(std::vector<auth::public_key>());
  failure_ = std::move(failure);
}

bool provider_mirror::refresh(std::function<void()> done) {
  if (waiting_.size() >= max_waiting_) {
    return false;
  }
  waiting_.push_back(std::move(done));
  source_.post([back = self_.address()](auth::jwks_cache& source) {
    source.after_next_fetch([back] {
      back.post([](provider_mirror& own) {
        const std::function<void()> oldest = std::move(own.waiting_.front());
        own.waiting_.pop_front();
        oldest();
      });
    });
  });
  return true;
}

}  // namespace touchline::edge
