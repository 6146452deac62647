// The only way from one loop to another. Each object belongs to one loop, and what crosses is either moved or
// immutable. Loops talk this way even when they share a thread, so a simulation that gives each mailbox a
// seeded delay replays any order in which real threads could run.
#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <utility>

#include "util/assert.h"
#include "util/scheduler.h"

namespace touchline::util {

class mailbox {
 public:
  using task = absl::AnyInvocable<void()>;

  virtual ~mailbox() = default;

  /// From any thread. The task runs on this mailbox's loop in the class `peers`: never inside this call, and
  /// after those that the same loop posted earlier. It is also destroyed there. A mailbox has no bound, so
  /// the sender must have one.
  virtual void post(task work) = 0;
};

/// The same immutable object under a count of references of its own. A loop takes one for each buffer that it
/// is sent, so that cores do not write one count, and so that use_count() tells what that loop holds
/// (http/pinned_buffers.h).
template <class T>
std::shared_ptr<T> own_reference(const std::shared_ptr<T>& shared) {
  return shared ? std::shared_ptr<T>(std::make_shared<std::shared_ptr<T>>(shared), shared.get()) : nullptr;
}

/// An object of one loop, as other loops know it. It can be copied to any thread, and gives no way to touch
/// the object but on the object's own loop. The mailbox must outlive it.
template <class T>
class address {
 public:
  /// `work` gets the object, unless that has gone by then.
  template <class Work>
  void post(Work work) const {
    mailbox_->post([target = target_, work = std::move(work)]() mutable {
      if (*target != nullptr) {
        std::move(work)(**target);
      }
    });
  }

 private:
  template <class>
  friend class addressee;

  address(mailbox& inbox, T& object) : mailbox_(&inbox), target_(std::make_shared<T*>(&object)) {}

  mailbox* mailbox_;
  std::shared_ptr<T*> target_;  // read and written on that loop alone
};

/// A member that gives its object an address for as long as it lives.
template <class T>
class addressee {
 public:
  /// The mailbox is that of the loop `home`.
  addressee(const scheduler& home, mailbox& inbox, T& object) : home_(home), address_(inbox, object) {}
  addressee(const addressee&) = delete;
  addressee& operator=(const addressee&) = delete;
  ~addressee() {
    TOUCHLINE_ASSERT(home_.runs_here());
    *address_.target_ = nullptr;
  }

  [[nodiscard]] const util::address<T>& address() const { return address_; }

 private:
  const scheduler& home_;
  util::address<T> address_;
};

}  // namespace touchline::util
