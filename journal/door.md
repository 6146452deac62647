# The door
