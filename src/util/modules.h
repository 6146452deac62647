// Parts of the program that bring many shared libraries with them are modules, which are loaded on first use.
// So a node that does not need them starts and idles without them. A module uses nothing of the program but
// the header that declares its interface.
#pragma once

#include <string_view>

namespace touchline::util {

/// The function touchline_NAME in touchline-NAME.so. Throws, naming `user` and the file, if it cannot be
/// loaded.
void* module_entry(std::string_view name, std::string_view user);

/// The object that the module's entry function returns.
template <class Interface>
const Interface& load_module(std::string_view name, std::string_view user) {
  return *reinterpret_cast<const Interface* (*)()>(module_entry(name, user))();
}

}  // namespace touchline::util
