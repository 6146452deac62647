// Parts of the program that bring many shared libraries with them are modules, which are loaded on first use.
// So a node that does not need them starts and idles without them. A module uses nothing of the program but
// the header that declares its interface.
//
// Another release may be installed while a process runs. So the files that it needs later have the release in
// their names, and it holds them open from its start.
#pragma once

#include <filesystem>
#include <string_view>

namespace touchline::util {

void hold_release_files();
/// A path at which this process and its children find touchline-PART-RELEASE, even if it has been
/// uninstalled.
std::filesystem::path release_file(std::string_view part, std::string_view extension = "");

/// The function touchline_NAME in that module. Throws, naming `user` and the file, if it cannot be loaded.
void* module_entry(std::string_view name, std::string_view user);

/// The object that the module's entry function returns.
template <class Interface>
const Interface& load_module(std::string_view name, std::string_view user) {
  return *reinterpret_cast<const Interface* (*)()>(module_entry(name, user))();
}

}  // namespace touchline::util
